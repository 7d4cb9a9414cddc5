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

**A third attempt: a procedure for each rank,** built for rank 1 with gfortran 12. The empty expression then has the size 0. But:

| What we tried | What happened |
|---|---|
| A dummy pointer to components, whose values are 1, 2 and 3 | It arrived as 1, -1 and 2, with the neighbouring component. The span by which it is refused today is lost. |
| A caller that hands on its own `values(..)`, as `Bindings.Fortran` does | It no longer compiles. |
| Both kinds of procedure under one name | The compiler calls them ambiguous. |

So it would trade this error for a silent wrong answer, and break programs that work.

**Mended in part.** The three arrays of a gather or a scatter have one size. So if one is sure to be empty, those of unknown size count as empty too, and the call moves nothing.
`ferry_scatter(s, ranks(:n), offsets(:n), 2*a(:n))` thus works if `n` is 0. `Bindings.FortranScatters` tests it, and it costs nothing.

**Attack.** An independent test tried to break the fix.
Empty scatters, accumulates and gathers work, and known sizes that differ are refused.
But a pointer to three components beside empty ranks and offsets now gives `FERRY_OK`, where `57b06b91` refused it.
That has been mended since: only an array of unknown size counts as empty. `Bindings.FortranScatters` tests it.
