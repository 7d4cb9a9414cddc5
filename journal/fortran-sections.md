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

**So every call goes through an ordinary procedure,** and from there to `sections.cpp`. That reads the standard descriptor, and
makes one strided transfer of it, or a vector transfer if an axis runs backwards or there are too many. It packs nothing, except
for a reduction.

**Wrong guesses.** The first version made every call `bind(c)`, and its own test found the last two columns. Refusing gaps,
as before, cannot work: a packed copy has none.

**Requests used to be `bind(c)`,** since a packed copy does not outlive the call. That left the last column wrong, with only a
warning in the module. gfortran 12 makes the same mistake in `q => p(2:3)`, with no library involved. We printed gfortran's own
descriptor for 26 kinds of argument, and weighed these:

| Way | Outcome |
|---|---|
| Stay with `bind(c)` | Its descriptor is the same for `p(2:3)` as for a section with a stride of 5, so nothing can be refused |
| `pointer, intent(in)` | Not run: it would refuse every array that is not a `target`, and is the path of `q => p(2:3)` |
| `contiguous` | The right values for every `p(2:3)`, but it copies each array with gaps and each one of assumed shape, so their requests would block |
| Always complete at once | Right, and no request would overlap anything |
| **Tell the copy from the original** | A packed copy has the lower bound 0 in gfortran's descriptor, and the caller's own array 1 |

So a request for a packed copy completes before its call returns, and all others are as before. `lbound` says 1 for both, so
C++ reads the descriptor. Since that is an accident of one compiler, each request also tries it on a pair of its own. If a copy
ever passes for an original there, every request completes at once. That guard caught our first attempt, which used `lbound`.
The price is that `z%im` now crashes the compiler in a request as it does in a blocking call.

**The table hid a second fault.** The compiler packs `p(2:3)` only if it has seen `p => atoms%charge`. For a pointer that is a dummy
argument it passes the wrong address to *any* procedure, so blocking calls were wrong too. The descriptor's span shows that it points
to components, but not whether it is a section. So all such pointers are refused. An associate name for that section is wrong before
any call, in plain Fortran too, and nothing shows it.

**Extents.** A separate review found that the empty `a(5:2)` arrives with an extent of −2
and was refused. Only a last extent of −1 still is, since that also marks an array of assumed size. Worse, the ordinary procedure lost that mark
unless the lower bound was 1: a blocking put of `a(0:*)` moved nothing, and gave `FERRY_OK`. It now passes `size()` on, which is negative for all of them.
The price: a function's result whose last upper bound is −1 has the same descriptor, and is refused too.

**Expressions.** `ferry_start_put(to, 2*a, request)` read a temporary that had been freed. The argument is now
`intent(inout)`, so that does not compile. The price is that an `intent(in)` array needs the blocking call.
