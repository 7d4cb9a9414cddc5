# A launcher that stays only for its member of etcd misses the job's end

**Seen.** `launcher.Leaving.AMemberCountsThoughItsMachinesAgentHasDied` failed once. Such a launcher waited twice `FERRY_EXPEL` after a job that had succeeded.

**Cause.** At the end each keeper waits until the others have taken their tickets out of the meeting. It passed over machines whose nodes had all failed,
since the ticket of a dead machine stays. A member's launcher outlives its nodes, though. If it was a little slow, etcd lost its majority before it had read the end.

**Options.**

| Whom else the keepers wait for | Why not |
|---|---|
| Every member, or each whose tether is open | A loss of power closes no tether, so each job that had lost a member so would end 10 s late. |
| Each member whose launcher accepts a call | The same for a paused one, and a silent one needs a new time limit. |
| Each whose tether is open, and whose launcher has reported a node gone | Chosen. Both are known already, and only a launcher that has outlived the node makes that report. |

**What is left.** A launcher that is paused for more than those 10 s still misses the end, as any other does.

**Test.** `launcher.Leaving.ALauncherThatStaysForItsMemberIsToldOfTheEnd` pauses that launcher until the others have taken their tickets away,
and demands that they are still waiting. The pause alone did not bring the hang about, so the cause is known from the code.
