# A reading of the tests and promises that changed after `a449618c`

There were two readings. [The second](#all-changes-since-the-release) covers all that the first had left.

In the first, somebody who wrote none of the changes after `c20a036c` read each one to an older test, checker, model or promise, and compared it with `c20a036c` and with the release, `a449618c`.

## What was weaker

**No test of an open bug existed.** `140e6021` meant to take two entries out of `tests/open/CMakeLists.txt`, and emptied it. Nothing failed, since the ordinary tests leave those out.
Restored. Of the 74, 71 then passed and three did not show their bug. Two of those showed it in a second run. `half_failed_machine_keeps_a_node` did not, nor at `c20a036c`.

## Where the release was stricter, and stays so

| What | Why it is not restored |
|---|---|
| A watched task's call to a silent target fails after `FERRY_TIMEOUT` | It no longer does if the rank's own node reaches nobody. The release gave the error in time, and kept the job. Now the error is late or, with only `FERRY_TIMEOUT` set, the rank ends. So a short pause of all nodes can lose fenced memory, as at `c20a036c`. The release also promised that the pool fails though that rank dies, and [both cannot hold](bugs/pool_ends_well_with_wrong_shared_value.md#ending-the-rank-only-once-it-is-lost). The manual's page on faults now names the exception |
| P122: mirrors return when "the agent is new" | The release said that of dealt mirrors, and demanded the opposite of a lossy link that is shed. Both are one mechanism now, and cannot both hold. `ANewAgentGetsTheCopiesOfItsNode` is unchanged, and still shows a return once the link is well |
| The check fails a job for any early `TASK` | It has since excused a pool that spares its last ranks. `given-back` is cut out of that excuse, so it is stricter than `c20a036c`. It was printed only, and now fails the job again, as in the release |

## As strict, or stricter

| What | Verdict |
|---|---|
| `mpi_callback_deadlocks_in_wait` | Stricter: it checks the sum too. Its limit only tells a hang, and a hang has no end |
| `short_pause_ends_watched_job` | Open, and as at `c20a036c`. For some time it was a story. `pause_spares_watched_job` and `blackout_spares_watched_job` demand more of the outcome, but set `FERRY_GIVE_UP` and get without a task, so they do not replace it |
| `finished_tasks_run_again_without_heap` | Stricter: a thousand refusals for one |
| `swapped_folder_hides_what_was_read` | It demands the refusal, in three layouts. The sleep of 50 ms puts the swap beyond the tick in which the process began, and load only lengthens it. A swap within that tick goes unnoticed, as any change does |
| Tests that take a member's disk | As strict: they want a member that stays dead. The member that starts again has a test of its own |
| `python_local_write_is_applied` | Stricter: it tries until its job's limit, which is unchanged, and no longer passes over old values from a call that did not wait |
| `fill_link` | Stricter: an earlier eviction no longer satisfies it. It demands nothing if every machine is slow already |
| The stories of shedding, `half_as_fast`, `run_until`, the simulator's excuse for a lost ledger, the fuzzers | Stricter |
| `check_reported` | Stricter: an excuse is gone |
| `death_after_parking` | Aimed better. It no longer silences the likely mirror of the counter, with which nothing was parked |
| `model/parking.pml` | More behaviours. Its assertion passes over parts that a repeat has sent elsewhere, which the model could not do before |
| The tests of the ciphers | As at `c20a036c` again |
| `PackedRepair.IsForNoOtherSegment`, and the costs of serial sums | They now give no quantum, since one declares a precision. The limits are the same |
| `Ping.health` | The protocol is 0x2a, and the release's 0x26 |

**MPI moves on in waits for other ranks.** The release promised nothing here. Every other sleep in the library waits for an agent, a thread of the same rank, or for a limited time.
The tests of an open message beside a collective, a pool, a value and a mutex pass with both MPIs, and so does the first report's program over TCP.
A program that polls with gets or `ferry_try_lock` waits in no call, and must call MPI itself.

## Attacks

| On | Tried | Result |
|---|---|---|
| [Dropped arrays](allocation.md) | A rank ends at a random moment of `x += 2 * p + 0 * p`, 8 jobs. Nine kills with newcomers in 3 jobs. 36 ranks with uneven tiles, and a node's crash. A reading thread, groups' barriers, and a get under way from an array that is dropped | Right values, and the tables of arrays stay short |
| The same | One rank catches an interrupt, and goes on | If that falls in an allocation, all later arrays are refused, as in the release. Since mended, by noting the memory before the call: `stories.python_interrupt_in_allocation_splits_ranks` |
| Warm blocks | New arrays of 3 MiB a rank in place of filled ones, read after each of three crashes | Zeros |
| The same | Eight nodes in the files of a control group of 1,500 MiB. Nearly the largest allocation, just after a free of six blocks | Granted 5 times of 5. The peak was 1,358 MiB. No real group was tried |
| [Moved folders](declared-inputs.md#folders-that-are-swapped) | 17 changes that leave the input alone | 11 were refused. The six on an overlay and `tar` are mended. `chmod`, `chown`, `touch -a` and `cp -a` are refused still, if the folder above also changes. A bind mount, `touch` and new siblings pass |

## All changes since the release

Another reader, who wrote none of them, went through `git diff a449618c a403c81a -- tests check model`: every deleted file, every hunk that takes a line out, and
additions of up to five lines. Longer additions, `costs.tsv` and `check/RESULTS.md` were left out. No bug was planted, so "as strict" is a judgement from the text.

### Weaker, and restored

Three stories of the release said that a node stays though it has 16 times the usual delay. Their successors gave it only six times:
`AHotShardsMirrorStays`, `OneWhoseRanksFillItsLinkWithTheirOwnGetsStays` and `OneThatLacksDescriptorsStaysMeanwhile`. They now run with both, and pass.
The last still allows five leases for the eviction that follows, where the release allowed two.

### Weaker, since the rule has changed

[Eviction](eviction.md) goes by waits, where the release also tested the link. These four stories of the release were run again with their old numbers, and each fails on all three seeds.

| The release kept the shards of a node with 16 times the delay | Now | What is demanded instead |
|---|---|---|
| For four spells of three leases | One leaves | Nothing moves for such spells at six times |
| If it carries 45% of what others do | All four leave | At 55% it may wait seven times as long, and `faults.shedding.half_as_fast` is unchanged |
| If it is a hot primary, whose link carries a quarter of what others have | All leave | That they leave. They stay if it carries as much as others have |
| If all links are nearly idle | All leave | They stay if the delay is distance, and no queue |

The other changes of a rule all have their step in [the changelog](../CHANGELOG.md):

| Test | What it no longer demands |
|---|---|
| `empty_store_and_crash_pass_for_end` | That the sleeper goes on at its operator's word. It must refuse, and go on once the files are back |
| The stories of inputs | That a file counts because the command names it, and that a log in an input's folder does not. Declared inputs are tried in more ways. `own_disk_passes_for_shared_folder` and `own_folder_passes_for_jobs_output` went with the guessing, and `late_machine_takes_output_for_input` has late machines with their own copies |
| `ASecondRankDiesWhileItRunsTheTaskAgain`, and the simulator's `may_spare_the_last` | That the last rank runs a task that was at two deaths. The excuse needs two ranks that may have had that task |
| `copies_of_accesses_leave_room` | That every access opens. It has gained a lower bound |
| `BehindALinkToADiskThatIsAwayAreNotMissing` | That a path without its parent passes for no save |
| P47 | That a small shard serves while it is shed |
| `pause_spares_watched_job`, `blackout_spares_watched_job` | That the job outlives the pause with `FERRY_TIMEOUT` set. The earlier settings are now `open.give_up_spares_no_watched_job` |

### Gone with their mechanism

| Tests | Mechanism | Remark |
|---|---|---|
| `KeptCopies`, `LendingReplies`, `LentReply`, `open.lanes_keep_pages_after_recall` | Lent replies | Lent writes keep all of theirs |
| `Dealing`, the stories of link tests, four of `TwoRepairs` | Deals, link tests, right of way | `BulkDataWaitsOnlyForItsOwn` demands more |
| The two behaviour jobs `*_in_place`, five stories of the simulator, and the ends of accesses that had to time out | Stores in place | The successors demand that the flush times out, and that the store outlives a crash. `RankKilledInAWriteAccessLeavesNoStoreInEitherCopy` can hardly fail now, since the simulated rank stores nothing there; `write_access_needs_room_for_a_copy` and the check's `open-access` test the library |
| `model/ahead.pml` | The backlog | `running_ahead.pml` has its three tasks of three parts |

### As strict, or stricter

| What | Verdict |
|---|---|
| The check's `open-access` and `silent-loss` | Stricter: each has lost an excuse. `STATE` from a firm seal is judged by a rule of its own |
| The 14 tests that are gone from `tests/open` | All but the one above are stories now, or part of one. That of etcd's election has no limit of 0.8 s, but its etcd never comes back, so a get that waited would not end |
| Waits for a number of failovers | They count the further shards, and wait for the same moment |
| `SwapsWithAMirrorThatHasLostTheStore`, `ForAThreadBehindAWriteThatWaitsForAnotherShard`, three stories of moves and swaps | They hold the moment open by other means, and demand the same |
| `faults.shedding.*` | The driver has moved to `tests/faults/shedding.py`, with the same options and assertions |
| `TheOtherNodesEndOnceTheStoreIsGone`, `JobEndsWithMostOfItsMembers` | They kill the standby, or take the disks, too. The old faults must now be outlived |
| Python's calls that had to raise `TypeError` | Those that now work are replaced by others that must raise |
| The schedule | The simulator no longer runs under ThreadSanitizer, and has one thread. Every other test runs, with its own limit |

The simulator's trace had no name for the event `shun`, and read past its table. That is mended.

### `f35d0e1c`, two counters for a hot block

It changes only a hint, so no sum can become wrong. The two places and the tag come from different bits of the hash, and a lost update costs one sighting.
It mends the test, whose job is new. [In a table that has filled it changes nothing](bugs/hot_blocks_wear_each_other_down.md).
