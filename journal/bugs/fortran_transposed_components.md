# A Fortran put of transposed components moved another component

**How it showed.** A tester of the clients found it. With gfortran 12, `call ferry_put(to, transpose(cells%charge))` stored the
cells' masses with `stat` 0, and `ferry_accumulate` added them. So it went with `z%im`, nested components and `cells%place(2)`.

**Cause.** The compiler passes the cells themselves, to any procedure, with a cell's size as both the span and the size of an
element. The module compared those two only with each other.

**Fix.** It compares both with the size of the declared type, and refuses the array if either differs. The right elements cannot
be moved, since nothing says which component was meant. `(transpose(cells%charge))` is a copy, and works.

Of the attributes that we tried, only `contiguous` has the compiler pass the right values. But it then copies every section with
gaps, and a rank that lacks the memory for that [would end](fortran_section_ends_rank.md) where it is now refused.

We then put 24 kinds of array in 17 kinds of expression. Each that compiled was right or refused. One more
[cannot be told from a right call](fortran_transposed_polymorphic.md).

**Test.** `transposed_components` in `Bindings.Fortran`.

**Cost.** The transpose of a type's first component, or of `z%re`, was right by luck, and is now refused too.

**Attack.** A tester who did not write it put 14 kinds of array in 19 kinds of expression, before and after the fix. All twelve
plain or double transposes that had been wrong are refused, and the only new refusals besides are those named under Cost.
`reshape(transpose(cells%charge), [6])` is still wrong, and so is a `transfer` of `z%im` or of a pointer or a name for components.
But gfortran 12 gets those wrong in a plain assignment too, without ferry. The test fails without the fix, and passed five times on
two cores.
