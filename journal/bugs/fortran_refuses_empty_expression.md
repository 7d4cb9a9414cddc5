# Open: Fortran refuses an empty expression

**Found by.** An independent test of the bindings.

**How it showed.** A transfer of `2*a(1:0)`, or of a `pack` that selects nothing, gives `FERRY_ERR_ARGUMENT`.

**Cause.** gfortran 12 gives it the bounds 0:-1. We printed the descriptors: that of `a(0:*)`, an array of assumed size, is the same in
every field but the address.

**Fix.** None. An empty variable is accepted, so a program can assign the expression first.

**What lost.** Taking both for empty brings back [a put that moves nothing and gives `FERRY_OK`](../fortran-sections.md). A `bind(c)`
procedure can tell them apart, but gets wrong addresses for other sections. Arguments of assumed shape would do, with a procedure for each
of 16 ranks, and for each mixture of ranks in a scatter. That was not built: it also changes how pointers to components arrive, whose
refusal rests on today's descriptor.

**Test.** `tests/open/fortran_refuses_empty_expression.sh`.

**Attack.** A second reader found no other way, and built none. The error is loud and changes nothing, whereas a wrong guess would drop a
put in silence.

**Another attempt: a dummy of `class(*)`.** For that, gfortran numbers an expression from 1. So `2*a(1:0)` and an empty `pack` arrive as 1:0, and
`a(0:*)` still as 0:-1. But `atoms%charge` then arrives as the atoms themselves, with nothing to show the component, and `p(2:3)` of a pointer to it
with a wrong address. Both work today, and would have to be refused. A generic name cannot have both kinds of dummy. So it was dropped.
