# A dropped Python array kept the room that mirrors needed

**Found by** an independent test of b208ffd2.

**How it showed.** A program dropped 231 MiB and went on with pools on 5 MiB. After a crash the new mirrors did not fit, and a second crash lost the live array.

**Cause.** The ranks compared what they had dropped only when they made another array.

**Fix.** Every collective of the whole job frees.

| Call | How |
|---|---|
| A pool, an entry point, `load`, an array's `seal` and `free` | It begins with the round that compares. No collective fits inside a pool, or between a newcomer and its entry point |
| Arithmetic, blocks, `agree` | A vote in the first round says that a rank has newly dropped more than 1 MiB. Less stays for the next result, so small loops still allocate nothing |
| Barriers, reductions, saves and segments' calls | One bit in the library's rounds says that a rank has dropped any. They take no more rounds until then. An allocation that lacked room is tried again |

A rank may die in the rounds that free. `failed_ranks()` would then name one whose terms are in the reduction that has just ended, and the program would add them again. So that call is made once more.

| Option | Why it lost |
|---|---|
| Compare before every barrier | It doubles their cost, and makes them wait out a timeout |
| Let a barrier carry the votes as a reduction | It would no longer match C's, and an allgather has no room for them |
| Free what the latest entry point has named too | Tried first. Two stories failed, whose heirs read such an array after a barrier. As before, only a new array takes its room |

**Test.** `stories.python_collective_frees_dropped_array`.

**Cost.** A loop on large arrays allocates again after each reduction. On two nodes of a busy machine, with 32 MiB arrays, `(x + p).sum()` and `x @ p` took 121 ms for 117. For small arrays, barriers and pools the difference was lost in the noise.
