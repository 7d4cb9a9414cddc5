# Open: the transpose of a polymorphic argument's only component has the wrong elements

**How it showed.** While we tried variants of [transposed components](fortran_transposed_components.md). A procedure has the dummy
argument `class(cell) :: cells(:, :)`, where `charge` is all that a `cell` has, and is given an extended type. With gfortran 12, its
put of `transpose(cells%charge)` sends other components too, with `stat` 0.

**Cause.** The compiler steps through the cells by the size of the declared type, which here is that of an element. Any procedure
gets those wrong elements, with the descriptor of an ordinary transposed matrix.

**Fix.** None that does not break right calls. Declaring the array `contiguous` cures it, but has the compiler copy every section
with gaps, which ends a rank that is short of memory. Write `(transpose(cells%charge))`.

**Test.** [The script](../../tests/open/fortran_transposed_polymorphic.sh) shows it.
