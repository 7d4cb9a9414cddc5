# Launchers dialled each other without end

**Found by** the test suite. `faults.loss_beside_a_slow_tunnel_feeds_on_nothing` made over 15,000 dials in about one run of three. Other runs made only 7,000.

**Cause.** A scratch build noted every dial, with who made it and to whom. These are three runs, at a load of about 110. The rows include the start of the job, which the rig leaves out.

| | The log moved to the folder | It stayed in etcd | It stayed in etcd |
|---|--:|--:|--:|
| Dials, as the rig counts them | 6,501 | 13,246 | 16,584 |
| Launchers, to healthy machines | 2,474 | 8,845 | 9,981 |
| Healthy machines' scouts, to the lost one | 2,032 | 2,319 | 3,365 |
| Their conductors' first calls to it | 1,022 | 1,056 | 1,297 |

Each member of the job's etcd, and three spares, took the pulse of each member's launcher with a new connection, at least 150 ms after the last. That made 150 dials a second, with a fault or without,
for as long as the log was in etcd. In some runs the faults move it to the folder, and those were the good ones.

**Fix.** A call that has been accepted is kept, and the next pulse is one byte on it. The other kernel acknowledges that as it accepted the call, also for a paused launcher.
A new call is made when the launcher hangs up, which it does after 10 s, or when a byte has had no answer for 300 ms. The member is then late, as it was after 300 ms without an answer to a call.
What counts as a refusal or as a silence is still decided by calls.

**Result.** Ten runs of the scene made 7,500 to 9,400 dials, and expelled no healthy node. The largest source is now the conductors' calls to the lost machine, about 4,000. They let a flapping link be heard.

**What failed.**

- A new call after 150 ms without an acknowledgement gave 5,200 to 10,900 dials in six runs. A kernel may put one off for 200 ms.
- Sparing the scout just after the kernel has repeated a call, in place of just before, left 2,600 scouts in both traced runs. It was taken back.

**Test.** `stories.launchers_dial_without_end`: three idle machines make 15 dials in 5 s, where they made 155.

**Cost.** A firewall that begins to drop only new connections is noticed up to 10 s later. The members' own connections work meanwhile.

**Attack, by an independent test.** After a kill, a cut, and a pause with a cut, the log moved in 0.9 to 1.6 s, against 1.5 to 1.8 s before (one run each). Slow links were not tried: its kernel has no netem.
