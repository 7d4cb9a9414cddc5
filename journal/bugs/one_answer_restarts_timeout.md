# One answer gave a held write another whole timeout

**How it showed.** In the check, the last two machines were cut from each other. One took the memory over and answered the gets that had
waited, and the calls behind those failed after 10.8 s, with a timeout of 6 s. With one node of two paused, a flush failed after
about 10 s. Without another rank's get it failed after 6 s. The statuses were true, and nothing was lost.

**Cause.** An answer to an older request was progress for all that wait behind it, since they only wait for their turn
(`Stream::on_round`). But a write that waits for a silent node's copy is no nearer its end for that.

**Fix.** Each wait says whether it needs a write to be confirmed: one of its own, or one of its rank that its get follows. While the memory
awaits a holder, such a wait takes no answer in the queue for progress (`Silence::extend`). The rank decides this and not the agent, because other
gets still gain by those answers. A repair that advances is progress as before. [A get that is withheld](withheld_get_gets_second_timeout.md) is not covered.

**Test.** `OneClock.ForHeldWritesBehindAGetThatAFailoverCompletes`. Without the fix its calls fail after 13 s, with a timeout of 7 s.

**Cost.** A held write may now give its error sooner, but never before `FERRY_TIMEOUT`. So a pause that the second timeout happened to
outlast now gives an error. Speed was not measured.

**Attack.** A reviewer who did not write it ran the old and the new code side by side: a flush, a fence of 16 MiB, an atomic and a get behind
its rank's put, all beside an older get, on 2, 3 and 4 nodes of which one was paused; and a flush behind a repair on links of 8 to 16 Mbit/s, with and without
a backlog. They differed only where one node of two stayed away for about a timeout or more. The `OneClock` tests passed under both sanitizers, and
those of pools and of Halcyon's crashes in a plain build. By reading, a get behind the empty write of its rank's fence is timed as a write, though it may pass
that. It could matter only where writes are held and the primary's link is slow, and was not run.
