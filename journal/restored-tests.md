# Tests that had become weaker

A reading of the changes from `6bee394d` to `9c759a98` listed tests that had been loosened or removed. This is what became of each.
The "bounds" of `db77b939` and `ae4a46f1` are on their bugs' own pages. All runs were on 32 cores at a load of 20 to 60, and none had a sanitizer.

| Commit | What had been given up | Now | Evidence |
|---|---|---|---|
| `767bafac` | The slow folder of `power_cuts.spare_steps_in` | Restored | 40 of 40 runs, of 35 to 66 s. With syncs of 6 s the expulsion took 14 to 29 s in four that were timed, and may take 60 |
| `fa92fe92` | The sleeper's get had to give `FERRY_ERR_EXPELLED` | Restored. The scene still takes the news of the expulsion from machine 1 | 34 of 34 runs |
| `d3c3afb3` | A swinging link deals in its first swing | Restored | It is simulated, and passes |
| `8a900509`, `c2ded4e5` | The traffic of `OneInquirySparesAllLinksThatAreFastEnough` | 768 KiB again, though still from the start | It passes, but see below |
| `e0cc245e` | Three stories of a rule that is gone. Four guards of the new rule had none | Each guard has a story | With the four guards deleted, just those four stories fail |
| `064c3ee0` | Most seeds of pools' stories under sanitizers | All run. The leak stays suppressed: a process keeps those notes until it ends | Not run there yet |
| `ed163910` | The doubled warning skipped itself if its second signal came late | It sets the scene again, and fails after 30 tries. It never repeats a job that it has judged | 40 of 40 runs, on one core |
| `947722ca` | The check's waits used a private entry | They use the public call, unless the present pool or the next is watched | No violation in 30 jobs, half of them on machines |
| `9bd57f59` | A try-lock might always fail | Each rank also tries a mutex of its own, and must take it, in faults too | The same jobs |
| `9bd57f59` | A wait might outlast its limit without a fault | By 3 s at most, unless a rank noted that it did not run | The same jobs |
| `fca4710e` | `behaviour.crowd` got cores of its own | **It keeps them, since the bugs are open.** `open/crowded_mutex_starves_threads` and `slow_mutex_is_asked_for_more_often` show both, with long turns in place of load | 118 of 160 locks gave up; 46 requests a turn, where 25 are allowed |
| `12448d5b` | Three scripts on full machines | Two pass unchanged. The third shows what `docs/not-promised.md` says of agents without privilege. **`open/queues_outgrow_slack`** shows one remnant | 119 MiB in a slack of 96 |
| `6427cfdd`, `ffb2b555`, `6f648b11` | Four scripts on tasks, and tests of the old contract | Two pass unchanged. One loses its scene, since the get now waits for memory. The fourth still fails, and is **`open/task_get_outlasts_timeout`** | A get waits 9 s with a timeout of 1 s |
| `7fcc3bdd`, `2a830f90` | Five scripts on old and slow folders | Four pass unchanged. The fifth loses its scene, since a rejoin no longer ends that job, which `older_folder.rejoin` demands | One run each |

## Tests that became weaker after `9c759a98`

Most of these lost a limit when they moved from `tests/open` to `tests/stories`. Each new form passed 10 of 10 runs, on 32 cores at a load of 40 to 80.

| Test | What had been given up | Now |
|---|---|---|
| `crowded_mutex_starves_threads` | A timeout of 2 s, with turns of 50 ms | Restored |
| `repair_leaves_no_room_for_next_pool` | The guard of 90 s | Restored |
| `rankless_agent_outlives_job` | `FERRY_EXPEL=1s`, and an end within 16 s. With 20 s, no agent could have left a running job in the 10 s that were watched | Restored |
| `barrier_waits_for_paused_rank` | Any limit on the barrier but the job's 80 s | Under 10 s. It takes 5 to 6, which is `FERRY_TIMEOUT` and `FERRY_GIVE_UP` together. The open script had asked for an error after `FERRY_TIMEOUT` alone, [which the fix does not give](bugs/barrier_waits_for_paused_rank.md) |
| `unreachable_etcd_is_waited_for` | Ranks that finalise, and an exit within 15 s | `finalized_job_waits_for_unreachable_etcd` has that scene, and gives the launcher 15 s to give up. It takes 6, and exits 10 s later, so the old limit on the exit is missed by a second |
| `Repair.OneThatAdvancesOutlastsTheTimeoutOfAFenceAndAGet` | The calls could time out after the repair had stopped advancing | They must end while it advances |

## What we learnt

- **The traffic of that story decides nothing today.** With `is_fast_enough` taken out of the rule it still passes, since no such link comes to a test.
  `AHotNodeIsNotTestedAgainWhileItCarriesEnough` is what fails then.
- **The record cannot judge a try of a shared mutex.** Some lock is nearly always under way, and one that timed out may hold the word until it is undone.
  A mutex with one user needs no clock, so the machine's load cannot change the verdict.
- **Queues grow with nodes and lanes, more than with ranks.** Eight nodes of 16 lanes grew by 60 MiB with 96 ranks, and by 57 with 192. It took 24 nodes to outgrow the slack.

## What is left

- Two paused nodes are said to be able to hold all of a rank's bounce buffers. Four scenes did not show it: both paused at once, with large puts and with mixed ones,
  and the second paused just after one or all of its shards had answered. That still has no script.
- The check still gives a watched task's call five minutes more, lets any failed call excuse `TASK`, and judges faults during a watched pool's rest only by `progress`.
  The first two are the contract of watched pools, and go with that open bug.
- The unit tests that the last three rows replaced were compared with their successors by name, and not line by line.
