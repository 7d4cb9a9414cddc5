# Every kind of array section, in Fortran

**Problem.** A separate review found two gets that gave `FERRY_OK` and wrong data with gfortran 12. A request for
`atoms%charge` landed in a packed copy that had been freed. An associate name for a row arrived with gaps in an argument
declared `contiguous`, and its neighbours were overwritten. The module had trusted the compiler about where elements lie.

**What the compiler passes.** We gave each kind of section to each kind of procedure, and printed what arrived:

| The argument `x(..)` belongs to | `atoms%charge` | `z%im` | `a(list)` | `p(2:3)`, after `p => atoms%charge` |
|---|---|---|---|---|
| An ordinary procedure | A packed copy | The compiler crashes | A packed copy | A packed copy |
| `bind(c)` | In place | In place | The compiler crashes | **The wrong address** |
| `bind(c)`, and `contiguous` | **Wrong values** | **Wrong values** | A packed copy | Not tried |

**So there are two ways in, and one implementation.** `sections.cpp` reads the standard descriptor, and makes one strided
transfer of it, or a vector transfer if an axis runs backwards or there are too many. It packs nothing, except for a
reduction. Calls with a request are `bind(c)`, since only the elements themselves outlive the call. Blocking calls pass
through an ordinary procedure first, where a copy does no harm.

**Wrong guesses.** The first version made every call `bind(c)`, and its own test found the last two columns. Refusing gaps,
as before, cannot work: a packed copy has none.

**What is left.** A request for `p(2:3)` in the last column goes to the wrong address, and the descriptor does not show it.
gfortran 12 makes the same mistake in `q => p(2:3)`, with no library involved. The module's first page warns of it.
A separate review found that an associate name fares no better than a pointer, and that the empty `a(5:2)` arrives with an extent of −2
and was refused. Only a last extent of −1 still is, since that also marks an array of assumed size. Worse, the ordinary procedure lost that mark
unless the lower bound was 1: a blocking put of `a(0:*)` moved nothing, and gave `FERRY_OK`. It now passes `size()` on, which is negative for all of them.
The price: a function's result whose last upper bound is −1 has the same descriptor, and is refused too.

**Expressions.** `ferry_start_put(to, 2*a, request)` read a temporary that had been freed. The argument is now
`intent(inout)`, so that does not compile. The price is that an `intent(in)` array needs the blocking call.
