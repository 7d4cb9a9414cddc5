# The transpose of a polymorphic argument's only component had the wrong elements

**How it showed.** While we tried variants of [transposed components](fortran_transposed_components.md). A procedure has the dummy
argument `class(cell) :: cells(:, :)`, where `charge` is all that a `cell` has, and is given an extended type. With gfortran 12, its
put of `transpose(cells%charge)` sends other components too, with `stat` 0.

**Cause.** The compiler steps through the cells by the size of the declared type, which here is that of an element. Any procedure
gets those wrong elements.

**A wrong guess.** We wrote that it arrives with the descriptor of an ordinary transposed matrix, and that no fix would spare right calls.
We had compared the span, the size of an element and the strides. Printing every field showed one more: the type is 5, a derived one,
where a matrix of reals has 3. So it is with gfortran 12 at `-O0` and `-O2`, and with gfortran 16.

**Fix.** An array whose descriptor has a derived type is refused with `FERRY_ERR_ARGUMENT`. The right elements cannot be moved, since
the size of the cells never leaves the caller. `(transpose(cells%charge))` is a copy, and works.

**Test.** `transposed_polymorphic` in `Bindings.Fortran`. `only_component` shows that such a component, a pointer to it and a name for it still pass.

**Cost.** The transpose of the only component of cells that are not extended was right by luck, and is refused too.
