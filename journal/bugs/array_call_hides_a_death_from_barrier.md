# A call that carried on through a death hid it from barriers, reductions and exports

**How it showed.** Each rank added its share to a global array, and relied on `ferry.barrier` to raise. `a.fill` met a death first. Nothing raised, the sum was 0.75 for 1, and it was exported with exit status 0.

**Cause.** Only saves, entry points and waits asked what a binding had passed over. For barriers that had been [weighed and rejected](../news-of-failures.md), since programs of arrays and pools need no recovery code. But those need no barrier either, and a program that has one shares out work by hand.

**Fix.** `FailureNews` keeps for each team whether its last report was passed over. Barriers, reductions, broadcasts and allgathers then warn, so all ranks hear alike even if only one has passed over. That is in the library, so it also holds after a Fortran pool without `stat`, and for C code in a Python process. The package's own reductions use a twin that leaves the report due. An export begins with a reduction that tells, and writes nothing if that does.

Any status that reaches the program and names failed ranks pays the debt, `NotSaved` included, as does the exception at the end of a block. A barrier that tells also pays the entry point's.

| Option | Why it lost |
|---|---|
| Take the report back, so that every collective gives it again | Each array call would pay a fence more for the rest of the job, and `tasks(admit=)` would never open its door |
| A flag in Python | Ranks differ in it, and Fortran has the same bug |
| Spare deaths within a pool | Python cannot tell them from one that a left pool's end meets, after a share by rank |
| Raise from `a.sum()` and `a.norm()` | They are documented to finish, and the README's example relies on it |

A wrong guess: that a `Lost` which a left pool postpones should leave the report due. It reaches the program and counts as a report, and `Bindings.PythonLossInALeftPool` failed.

**Cost.** An export takes one round more. A program that calls a barrier or exports after a pool, and is to survive, must catch `RanksFailed` there. It had to before, for a death just after the pool.

**What is left.** A program that reads its shares' sum by `a.sum()` or a get, and never calls anything that tells, still hears nothing.

**Test.** `stories.passed_over_death_reaches_barrier`.

**Attack.** An independent test confirmed what is left, for `a.sum()` and for a get: `open.array_sum_hides_missing_share`. A mend was built and withdrawn.
Each rank noted its own writes outside pools and collectives. `sum`, `norm`, `dot` and a contraction to a number then raised if a death was untold. The README's program makes no such write, and a test of four ways to read shares passed. But:

| Rule | What failed |
|---|---|
| Any such write, to any array | `Entry.Mixed.Python`, in 3 seeds of 24. It writes shares to one array, and sums another |
| Only the written arrays, and what is computed from them | `Bindings.PythonProperties`. A survivor writes, and the sum of that very array must be NumPy's. That program is right, and follows the manual |
| Only if every survivor has written between two collectives | Not built. That test draws such programs too, and a share that only the dead rank had would be missed |

Survivors of a program that lacks a share and of one that lacks none can make the very same calls. So one of the two must lose, and the manual has promised the sum.
`stories.wait_hangs_after_untold_death` had failed since the fix. It expected a silent barrier once `failed_ranks()` had named the rank. Asking excuses no save either, and a program may ask only to log, so it now expects the report.
A save is refused once, which tells. A program that only repeats it has chosen to go on.

**A second reader** of the withdrawn mend agrees that the bug stays listed. The survivors make the same calls and see the same death, whether or not the dead rank would have written.
So any rule that raises in the script also raises in some program to which the manual promises a sum. To count only writes of the dead rank fails too, since it died before its first.
A warning on standard error would be sound, but is no fix. What is left is a break: to let `a.sum()` raise after every untold death, which would end the README's example at its first crash.

**A third reader** looked for a place to tell that the manual has not promised away, and built nothing. The end of `ferry.session()` swallows `RanksFailed`, and could raise it instead:

| It would raise, after an untold death, if | Why not |
|---|---|
| The rank has ever written by hand | A program whose ranks put their input, and then run only pools, would exit with 1 after every crash |
| It has written since the last collective that had all ranks | So would one whose rank 0 sets an element in each step, though its answer is right |
| Every survivor has accumulated since then | Few right programs do that, and the script would pass. But shares that are put, or that only some ranks have, stay silent, and every write and collective gains a note |

All three come after the answer has been printed or written. A program that shares by rank is right today if it calls `ferry.barrier()` before it reads.

**The last unbuilt rule** was then built and taken back: a reduction to a number raises for an untold death if every survivor has accumulated into one of its operands since the last round.

| Program, of four ranks of which the last has died | Without it | With it |
|---|---|---|
| Each accumulates a quarter: the open script | 0.75 | `RanksFailed` |
| Each puts a quarter | 0.75 | 0.75 |
| The first three accumulate a third each, which is right | 1 | `RanksFailed` |

It would have closed the script, and not the bug, at the price of the promise that arrays carry on.

**A warning** is all that is sound, so there is one now (`by_hand.py`). A rank that has written to a global array outside pools and collectives logs a line in its next round, if a death has been passed over and a rank is away.
It covers puts, derived arrays and gets too, takes no round, and comes once for each death. A barrier or `failed_ranks()` prevents it. A right program may get it, and a share that only the dead rank had gets none.
The answer is as wrong as it was, so the bug stays listed. `stories.array_call_warns_of_missing_share` has two programs that are warned, and three that are not.

**Mended since,** by [a rule that may raise needlessly](../own-work.md). The warning and its story are gone, and the open script has become `stories.array_call_tells_of_missing_share`.
