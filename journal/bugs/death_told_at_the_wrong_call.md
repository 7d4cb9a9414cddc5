# Python told of a death at the wrong call, or at none

**Found by** an independent test of [the rule about own work](../own-work.md), and of the freeing of dropped arrays that came with it.

| How it showed | Cause | Fix |
|---|---|---|
| With NumPy on `PYTHONPATH`, the first crash ended a program of pools | NumPy asks for the host's name, and was taken for the program | A folder with a distribution's metadata counts as installed |
| `a.part[1:] += b` raised, and added nothing | The first of its three calls told | Only the last does |
| A barrier from C met one from Python, and gave `ArgumentError` | Only Python went on to free arrays | A rank that is not in Python's wrapper vetoes that, by one more flag of the round |
| Writes beside an open pool lacked a share | Its end always passed the death over | The same two flags say whether a rank has written outside its tasks. It takes no round |
| The eigensolver solved another operator | The program's function ran as the package's own code | It runs as the program's, and the next round counts as a first |
| A rank with a variable of its own died before any vote | The survivors' digests were equal | It is taken to differ, if the program names a variable that is set, or asks for its host |
| A save was refused after `a.sum()` had told | Telling left the refusal due | Telling settles it |

| Option | Why it lost |
|---|---|
| Only modules beside the script are the program | One's own modules on `PYTHONPATH` would be missed, silently |
| Keep silent in every temporary, so that `a += 2 * b` is done | A get of the temporary would be wrong, unless bytecode shows who uses it. `a += b.sum()` must still raise first. The manual now says so |
| A pool's end tells after any sign, or after `ferry.rank()` beside the pool | A program that asks for its rank, runs a pool and gets the sums is right. The second was tried, and ended `stories.pool_needs_last_word` |
| Compare the digests in `init` | A rank in C, or a newcomer, makes no such round |
| Take an early death to differ in arguments too | Every program with an input file would end at such a crash. So `open.argument_hides_missing_share` is left |

A pool's end still keeps silent if any rank has left its loop early, or if only the dead rank would have written beside it. The next collective tells.

**Tests.** `stories.python_death_is_told_in_the_right_place` and `stories.python_barrier_meets_compiled_one`.
