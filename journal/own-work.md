# When a call on global arrays tells of a death

**The problem.** Each rank added its share to an array, one had died, and `a.sum()` gave 0.75 for 1. The survivors of that program make the same calls as those of a right one, so [three exact rules and a warning](bugs/array_call_hides_a_death_from_barrier.md) had all failed.
They failed because each was required never to raise in a right program. But the two errors are not alike. A needless exception is loud, and one word cures it.

**The rule.** A call keeps silent about a death only if the program can have no work of its own, or says so. Otherwise it raises `RanksFailed`, once, on all ranks.

A share can be missing in two ways. If the survivors have shares too, they write outside a pool. If only the dead rank had one, the ranks have told themselves apart, and all of them must have asked in order to find that it was not their turn. These are the signs:

| Sign | How it is seen |
|---|---|
| A write, an atomic or a mutex, outside a task and outside the package's collectives | Where requests are issued, so segments and scatters count |
| `ferry.rank()`, also `ferry_rank` from compiled code | The library notes it. The package asks under another name |
| `local_tiles`, `in_place`, a group, `allgather` | The call |
| MPI | A communicator, or an imported `mpi4py` |
| Identity from outside | A digest of the arguments, of each variable that the program's own files name in quotes, and of the host's name if they ask for it. Ranks differ in it |

Four votes travel in a call's first round. A sign that any rank has shown is remembered by all, since that rank may be the next to die. Only the first round counts: a rank that dies later had fenced its share, and the next call tells of it.
A get cannot tell, being no collective. But it sees others' writes only after some collective, so every one of those tells: `agree`, `seal`, `free`, `load` and a pool now begin with the same round as arithmetic. A segment's collectives are the library's, which is asked to report again.

| Option | Why it lost |
|---|---|
| Always raise, unless the program opts out | The only sound rule. But the README's program, and every other of arrays and pools alone, would end at its first crash |
| Raise before the work, so that the call can be repeated | `RanksFailed` means "done" everywhere else, and a handler that goes on would silently skip an `a += b` |
| Let a pool or a block finish first too | `for _ in ferry.tasks(1): print(a[...])` is how results are printed. So these two are not begun, and the message says that |
| Compare whole environments | They differ on every cluster |
| A list of schedulers' variables, or a hook in `os.environ` | The list misses a wrapper's own variable. The hook misses reads before the import, and fires at every `os.environ.copy()` |
| Spare a program that asks for its rank but has never written | `if ferry.rank() == 0: a[...] = data` is the commonest share of all |

**Cost.** A program that only prints on rank 0 now needs `carry_on=True` or `FERRY_CARRY_ON=on` to survive, as did one example and twenty tests, most of which ask for the rank in order to die. A pool, an entry point, and an array's `seal`, `unseal` and `free` take one more round.

**Mended since.** An independent test of this rule found [seven more places](bugs/death_told_at_the_wrong_call.md).

**What is left.** A rank that is singled out by something that no call shows, such as a lock file or a variable that a task has set, and that dies before its first write: `open.lock_file_hides_missing_share`. Only the first option closes that.
