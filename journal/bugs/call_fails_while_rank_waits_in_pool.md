# A call that failed during a meeting did not fail its pool

**Found by** an independent test. b208ffd2 has it too.

**How it showed.** A rank waited in `ferry_tasks_next` for another's last task. Its second thread passed over a failed get, and wrote the value to a file that the task read. The pool gave `FERRY_OK` and a wrong sum.

**Cause.** A rank read its mark before the meeting's first round, which lasts as long as any task. The ledger had the later mark, but is read only after a death or a give-back.

**Fix.** If any rank is watched, a second round gathers the marks. No task runs once the first has finished, so a later failure cannot reach a sum. A rank that dies between the two causes a survey, which reads the ledger.

| Option that lost | Why |
|---|---|
| Bring the mark to `ferry_tasks_end` | The rank may die before it, and the loop would have ended well |
| Always read the ledger | That takes a get as well as the round |

**Test.** `stories.call_fails_while_rank_waits_in_pool`.

**Cost.** One more round in each meeting of a watched pool. It was not measured.
