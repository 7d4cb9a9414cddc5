# Lateness causes no more notes

## The problem

On 256 machines with a user's etcd, a cut of 8 s held fences for 72 s, with 1,468 failovers. With no fault at all they waited 22 s. An independent test
found one loop behind both, and showed it on [the rig](rig.md). Etcd answers late, so launchers drop their watches and [canvass](recall.md). The canvass fills the links of
the three deputies, which were the machines of etcd. So etcd is later still. After a lease and a half every launcher asks every other, ten times a second, each time over a new
connection. Meanwhile none may append, so no repair ends.

The simulator had not shown it, since its notes cost nothing. With links that carry 120 notes a lease, about 1,200 packets a second, it does.

## What was built

| Rule | Where |
|---|---|
| The store's proof that it has lost nothing comes first. Meanwhile a launcher asks three others, and with the proof no more | `Circle::few` |
| Without a proof it asks three deputies, which are spread over the job. If they are late it adds three, and waits twice as long | `Circle::deputies` |
| It asks all only if a deputy says that too few answer, or after tries that take a time in proportion to the job | `Circle::is_used_up` |
| Unanswered questions hold back the next ones, and repeats back off | `QuestionPace` |
| Nobody passes for silent while answers or requests keep coming | `Canvass::allow_for_queue` |
| A longer log that its owner has just found in the store holds up only a launcher in doubt, and the verdict for which it was asked | `Note::is_in_store` |
| A request to etcd may take three times as long as the last few. A member that has taken a scout gets no second. The proof's retries back off | `store/etcd_client.cpp`, `etcd_lives.cpp` |

Jobs of up to eight machines ask as they did. Their stories are unchanged, and so are all others.

## Figures

Notes for each machine in the simulator, after one outage of a lease. `canvass_storms_test.cpp` has the scenes.

| | 64 before | 64 now | 256 before | 256 now |
|---|--:|--:|--:|--:|
| Slow links, and a proof | 1,025 | 6 | 2,429 | 6 |
| Slow links, and none | 1,025 | 35 | 2,428 | 71 |
| The first three deputies are dead | 140 | 26 | 524 | 26 |
| Half of the machines are dead, and there is no proof | 160 | 73 | 640 | 207 |
| Slow links, and the store has really lost an event | 4,939 | 228 | 27,657 | 928 |

On the rig, with the independent test's three scripts. Each figure of now is one run, on six cores of a busy host. Those of before are that test's.

| | Before | Now |
|---|--:|--:|
| 64 machines, a cut of 9 s: the longest fence after it has healed | 10 to over 60 s | 2.6 s |
| Connections among the launchers in that run | 28,000 to 218,000 | 215 |
| 64 machines, etcd paused for 2 s: connections | 25,000 | 384 |
| 24 machines, one of which lags: a failover beside others' doubts | 22 s | 3.2 s |

One more run of each, after the fixes below and on a quiet host, gave 4.2 s, 384 connections and 3.1 s. It has not run on real machines yet.

## Options that lost

**Let the proof end the inquiry, and ask nobody.** The independent test's trial did that, and had no connection at all. But the proof [has two known holes](bugs/etcd_proves_too_much.md), such as members
that are restored with their memory. They misled a launcher only if all who knew better were silent. With nobody asked, one sleeper would be misled beside 255 machines that know. Three others cost six connections,
which fall evenly on all machines. `AProof.ThatErrsDoesNotMisleadASleeperWhileMostKnowMore` holds that.

**Never ask all.** A deputy vouches only with a majority, since it may be the one that is cut off. A launcher that was away only briefly needs no majority. So beside a dead half it would have waited for expulsions,
and behind a firewall for ever. Hence the decline, which is a fact and no lateness.

**Let the deputy pass on the longest log that it has heard of,** so that it need not catch up. Two logs of one length can differ, as Spin found in the first model. Each verdict keeps its own list of claims.

**Ask the unanswered in turn, eight in a round.** After a cut heals, a majority would then answer seconds before the one machine that knows, and end the inquiry. All are asked in the same round, and the rounds are spread.

**One question at a time for each machine.** A machine that was cut off in one inquiry might then not be asked at all in the next, and pass for silent. An inquiry's time now runs only once its questions have gone out.

**Ignore all who are merely ahead, unless they have seen a loss.** A launcher that lacks the store cannot see one. The note says whether its sender has just found its log there. A log that is not found there does not grow, so that goal stands still.

## Wrong guesses

The first version still had 566 notes a machine at 256. We took the requests for the cause, since they fill a deputy's link before any answer, and counted them as progress. That changed nothing: 567.
A count by kinds showed that the deputies had *declined*. Their own questions had kept the link busy for two leases, repeats made that longer, and a decline sends everybody to ask all.
With a patience that grows with the job, and no repeats while answers come, there is none.

The first story for a verdict that comes too soon did not catch its planted bug. Its deputies were in doubt themselves, and so were held by the older rule.

## What it costs, and what is left

- **A large job trusts the proof more.** If the proof errs, only three machines are asked, where all were. Whoever sees the loss still tells everybody, but a launcher can act before that.
- A launcher that has had no absence no longer waits for another that is ahead and has just read the store.
- Without a proof, a job of 256 whose half is dead waits about 9 leases, where it was 2.5. A proof that hangs is awaited for 6.
- A real loss still makes each launcher that sees it ask all, since that is how sleepers hear of it. It takes about four notes for each pair.
- After a slow answer of a user's etcd, a member that hangs costs up to 4.5 s in place of 1.5, until a few quick answers have come.
- Not done: a repair still begins again if its new mirror lacks the store for a lease. With the storm gone, the cut above had 1 further failover. The job's end still takes 3 N² messages of etcd's watches.

## How it was checked

`model/canvass.pml` has the proof and the rule for those who are ahead: 1,301,064 states, and each of eight safeguards is missed if it is left out. It has no deputies, which only the simulator runs.
There 60,000 seeds passed with 2 to 12 machines, and 12,000 with 9 to 40, three quarters of them with proofs. Two more planted bugs, `proof_lifts_any_doubt` and `verdict_before_catching_up`, are each caught by a story.

## A second pair of eyes

Somebody else ran a dozen jobs of 12 to 40 machines through pauses, restores with sleepers, dead deputies, rejoins and flapping, on four kinds of store. None of 300,000 gets was old, and no log forked.
All three finds were in the client of etcd, and new: [a slowing member](bugs/slowing_member_of_etcd_expels_healthy_machines.md), [a kept token](bugs/restored_etcd_behind_proxy_keeps_old_token.md) and
[a patient login](bugs/login_waits_a_minute_for_hung_member.md). Each had made the client wait longer without asking whether another way was quicker.

With resets every 0.3 s and one machine silent, no fence finished, where `b208ffd2` finished some. Each answer gave the silent half a lease, and the proof was sought only once a second. Now an answer gives no more than the
inquiry began with, and a new absence is proved at once. `AStoreThatKeepsHangingUp` has the first part; the real scene was not run again. With resets every 0.7 s, no proof and one silent machine, 40 launchers
still made 48,000 connections, against 30,000 before: a store that never stops breaking uses up the deputies' tries.

By reading: if no deputy can be reached at all, the tries take 10 s at 64 machines and 46 s at 256. With a long lease, a real restore can fit into the half lease that the proof takes for too short, and only three are then asked.
