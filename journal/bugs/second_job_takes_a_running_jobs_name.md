# Late machines start a second job of the same name

**How it showed.** In a job that may grow, machines that came late ran the program as a job of their own, in three ways.

- They were cut off from the first machines for `FERRY_EXPEL`, or a firewall refused their calls. Both sides reached the folder, from which the second job removed the first one's log.
- The store had come back empty. The launchers put back the log and the call, but not their badges, so a newcomer found nobody to call.
- They waited for a free number, and the job ended. They then ran it again from the start, or waited out `--start-timeout` if they were too few.

**Cause.** A newcomer went only by calls to the beacons that the badges name, and by its latest look.

**Options.**

| | Why not |
|---|---|
| Never take a job for dead | The same command must start it again after the loss of all machines. |
| Launchers write the time again and again | A healthy job would write to etcd or the folder for as long as it runs. |
| A newcomer removes the badges, and sees whether they come back | The next newcomer could not tell that machines are silent, and would wait too briefly. |
| A newcomer leaves a question, and launchers take it away | Chosen. Each launcher looks for that once a second, and for its own badge, which it puts back. |

The first version took only a missing question for an answer. Of three newcomers on the rig, one always asked again before the other two had looked, and those took the job for dead.
So each question has a text of its own.

A newcomer also remembers that it has seen the job run, and exits when that job's call has gone.

**Cost.** A job that was killed as a whole starts again 3 s later.

**What is left.** If every launcher is paused or cut off from the store as well as from the newcomers, for all of the wait, nothing tells that from their death.

**Tests.** `launcher.Newcomers.AJobKeepsItsNameThoughItCannotBeCalled`, `AJobKeepsItsNameThoughItsBadgesAreLost` and `AMachineTooManyDoesNotRunTheJobAgain`.
