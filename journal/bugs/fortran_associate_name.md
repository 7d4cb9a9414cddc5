# Not promised: an associate name for a dummy pointer to components has the wrong elements (K22)

**How it showed.** With gfortran 12, a procedure is given a pointer `p` to `atoms%charge`, and says `associate (q => p(2:3))` or
`associate (q => p)`. A put of `q` sends other components with `stat` 0, and a get overwrites them.

**Cause.** The compiler steps through `q` by the size of an element, and not by that of an atom. `print *, q(1)` is wrong too.

**Fix.** None is possible in ferry. The code that gfortran makes for the call sets the span to the constant 8, so the true span never
leaves the caller. We printed all eight words of the descriptor that arrives for `q`. They are the same, address included, as those
for `atoms(1)%place(1:2)`, which is a right call on other elements. No procedure can refuse one and serve the other, whatever its
interface, since `q` already is those other elements before any call. Nor does an option help that `pkg-config` could pass on:
`-O0`, `-O2`, `-fcheck=all`, `-frepack-arrays`, `-finline-arg-packing`, `-fno-frontend-optimize`, `-fcoarray=single` and `-std=f2018`
all gave the same descriptor.

`ferry.f90` no longer claims that any associate name will do, and it and the guide name the case. Pass the components themselves.

**Attack.** A reviewer who did not write it put some 40 more kinds of section, at `-O0` and `-O2`, in the hope of one that the module could tell.
Each was either right, refused, or wrong in plain Fortran too, before any call. The wrong ones are further cases of the compiler's fault:

- `associate (q => a%charge)`, where `a` is polymorphic and its elements are of an extended type;
- `associate (u => q(2:3))` inside `associate (q => atoms%charge)`, and `p => p(2:3)` after `p => atoms%charge`;
- such a dummy pointer passed on to a `target` of assumed shape, and `atoms%charge` passed to `class(*)` or sliced under `select rank`.

Passing the components themselves was right every time, also those of polymorphic arrays.

**Checked again,** after a field that we had overlooked gave away [the transpose](fortran_transposed_polymorphic.md). Here every field is the same, the
type too, at `-O0` and `-O2`. gfortran 16 still gives the name the wrong elements, but passes a span of 40, which the module refuses.

**Test.** [`bounds.fortran_moves_what_a_name_stands_for`](../../tests/bounds/fortran_moves_what_a_name_stands_for.sh): a put moves just what the
program itself reads through the name, or is refused.

**Cost.** None.
