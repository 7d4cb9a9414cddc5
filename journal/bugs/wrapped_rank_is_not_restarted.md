# A rank that was killed behind a wrapper was not started again

**Found by** an independent test of b208ffd2.

**How it showed.** Behind a shell without `exec`, `/usr/bin/time` or `micromamba run`, a killed rank stayed away, and a job with the right
answer exited with 137. Behind a pipe into `tee` the status was 0, and nothing was said.

**Cause.** The launcher knew only how its own child had ended, and a wrapper exits by itself.

**Options.**

| | Against it |
|---|---|
| Take a status over 128 for a signal | `exit(137)` would be started again, and a pipe or a further line hides the status |
| Ask the agent, which has a pidfd | It forgets a rank at `ferry_finalize`, may be paused, and its answer would race with the wrapper's exit |
| Read the status of the zombie in `/proc` | The wrapper reaps it first |
| The program hands the launcher a pidfd, which tells how it ended | Only since Linux 6.15 |
| The program says a last word at `exit` and at `ferry_finalize` | `_exit` says none |

**Fix.** The last two, under `--survive`. The program calls the socket that it already had for its entry point: when the library is loaded,
in `ferry_init` and at its end. The calls are in the launcher's queue before the wrapper can exit, so nothing races. If a signal has killed the
program, that is the rank's end. Otherwise the wrapper's status counts, as before. Where the kernel does not tell, silence means a
signal, unless the wrapper passes on a status from 1 to 128.

The converse was wrong too: a wrapper that was killed, as a shell is by a warning, counted as its rank's death, and the program's own failure was never seen.
The launcher inherits such a program, and now takes it for the rank.

The first draft called only in `ferry_init`, and missed a newcomer that dies while it reads its input. The last word was first only at `exit`.
On an older kernel, a job whose ranks all end by `os._exit(0)` after their session would then have had no survivor.

**Test.** `stories.wrapped_rank_is_not_restarted`, which also runs without pidfds.

**Cost.** Three local calls for each process, and one descriptor in the launcher for each wrapped rank.

**What remains.** Somebody else noticed that the job then exits with 0, though the wrapper's later steps have not run. The launcher now says that the wrapper has ended, but takes no status from it. The restart waits for the wrapper's exit. Of two nested wrappers, the outer one's death is still the rank's. A program that is killed before it has loaded the library is judged by its wrapper.
Before Linux 6.15 so is one that is killed after `ferry_finalize`, and an `_exit` before that passes for a death if the wrapper gives 0 or over 128.
