# A task was given back and run again for ever on a warned machine

**How it showed.** It was a known issue, found by reading. A rank that stayed on after SIGTERM ran the same task a hundred times, until the
test stopped it.

**Cause.** Every run on a warned node was excused.

**Fix.** A run counts if the same rank takes the task up again under the same agent, since then the warning has not ended it. It is excused
again once that node has gone.

**What lost.** To count every run that begins after a warning. A machine of 16 ranks that exit one by one could hand an innocent task to
three of them.

**Test.** `tests/stories/task_is_given_back_on_warned_machine.sh`.

**Cost.** A program that answers a warning by giving back every task, and yet goes on asking for them, now fails its pool where it used to
spin. It should leave the loop.
