# Reviews

What separate reviews found in the code and the tests. No review had a part in writing what it read.

## Lending, and two changed tests

- Lending could use changed bytes in two ways, both fixed: see [lending](lending.md).
- 7762751 is stricter. The old scenario failed on correct code on all ten seeds, because its sealing never completed, and
  so it never read a sealed segment. The new one fails on two of its ten seeds when either the direct path's or the
  primary's wait for the cut-off is taken out.
- The change to `tests/faults/resets.cpp` in a8a5b34 weakens nothing. The odds of a reset and the choice of the cut are as
  before, and `sendfile`, which would have escaped, is cut in the same way.

## The library, the network and the agent

The simulator does not run `src/lib`, `src/net` or `src/agent`, so they were read against `ferry.h`, its first version
and `docs/model.md`.

**Changed tests.**

- db79fb5 is stricter. It adds a check that the fault happened, and only makes the victim claim first.
- 98e53da is stricter. It checks the same part as before, and all the others too.
- 16ba1b7 was weaker. It dropped the case of one rank freeing with a bad handle, which left the other ranks waiting,
  and changed the header to fit. The library now passes that case, and it is back, with sealing and more handles. Its
  other change stands: nothing promised that options of size 0 are refused.

**Fixed, with a test.** All but the last were seen to fail first; the last is the case that 16ba1b7 had dropped.

- A blocking atomic that timed out stored its old value during any later call, into a stack that might have unwound.
  Now only the resumed request stores it.
- With no second node left, only the first flush warned, and the next gave `FERRY_OK`, which means mirrored.
- A thread that waited for a stuck large write held a mutex that every other thread's transfer needed, whatever its
  target. In the test, one put to a healthy node outlasted three timeouts.
- An unlock whose fence timed out gave `FERRY_ERR_TIMEOUT`, which says that a later flush completes it. It had not been
  accepted, so it now gives `FERRY_ERR_UNREACHABLE`.
- A forked child shared its parent's ops, and could finalize its parent's rank.
- One rank's bad handle in a free, a seal or an accumulate-only phase left the others waiting.

**Found by a fault test during the review.** `HalcyonCrash` "0 put 20 kill-node" once gave wrong elements. The root of a
collective's tree released its own ranks before the outcome had left the node. As the output reads, rank 0 passed the
check's reduction, began to clear the output and crashed; the survivors decided that reduction afresh, with a failure,
and checked the cleared block. Now the root holds its ranks until another node has the outcome, and the scenario
`NobodyLeavesACollectiveWhoseOutcomeIsOnOneNodeOnly` fails without that. `OutcomeOfANodeThatLeftTheTreeIsIgnored` had
waited for two such early releases, so it now waits for a time instead. It still fails without its own remedy.

Under MPICH, libarmci's last message was lost in 21 of 120 aborted jobs, which failed `armci.wild_pointer`. It now waits
for the launcher to read the message, and none of 240 lost it.

**Fixed from reading alone.** None of these was reproduced.

- A dialler that awaited a step of the handshake sent nothing, probes included. If the other end gave up during a cut,
  that link stayed silent for good. TCP keep-alives now run during the handshake.
- Gets of other ranks could share a fetch that landed in a registered buffer. If its owner overwrote that meanwhile,
  say with a second get, they copied wrong bytes, and could put them into the cache.
- A request took the highest status of its parts, so `FERRY_ERR_UNPROTECTED` hid a reservation's `FERRY_ERR_NO_MEMORY`.
- A warning left over from a refused collective was added by each rank alone. After a group's call the ranks could
  differ, and `ferry_finalize` dropped it.
- Unlocking a mutex that the rank did not hold swallowed its fence's warning or `FERRY_ERR_LOST`.
- Request ids began again in a process's second job, so a stale one could name a live request.

**Fixed afterwards,** each with a test that was seen to fail first.

- `ferry_lock` waited for a live holder without a limit, against the design. It now gives `FERRY_ERR_UNREACHABLE` once
  one holder has kept the mutex for `FERRY_TIMEOUT`. The test that demanded the endless wait was replaced.
- If a segment was sealed during a write access in place, the stores stayed in the primary's copy and never reached the
  mirror. The seal is now refused on every rank. So is an accumulate-only phase, which had the same flaw, and whose
  test had expected it to begin.
- Without a launcher, the agent that hosts the view store ended when its own ranks had gone and one had failed, and the
  other nodes' collectives waited for good. Every agent now stays until the job is over. If the store itself dies, the
  others end after twice `FERRY_EXPEL`.
- A rank that had no memory for its copy of the values left `ferry_allreduce` without entering.

**Not fixed,** but stated in `ferry.h`.

- A `ferry_lock` that gave `FERRY_ERR_TIMEOUT` may still take the mutex. The caller must call it again: a flush does not
  tell, and giving up may leave the mutex held.
- The first header said that every value written to a segment of exact sums is rounded. A put or a direct store has no
  type, and is rounded only by the first accumulate.
- A bad handle in a group's call, or a malformed group on one member, leaves the other members waiting. Nothing says who
  they are.

**A wrong guess.** A second `ferry_init` under the launcher looked as if it would wait for ever on a socket that the
launcher held. The launcher closes that socket once it has started. The behavioural suite now checks the refusal.

## After the run on virtual machines

**A fence took 13.3 s to time out instead of 10.** It waited for a dead node's unmirrored and mirrored shards on one
clock, which the failover of the second set back. Each shard of a wait now has its own (`lib/completion/shard_clocks.h`), read
only every 50 ms, so a short wait does no more work than before. Time spent on the rest of a large write hid another
shard's silence in the same way, so a flush now waits for what is under way before it turns to that.

**Two replaced tests,** checked in a separate review. Both are as strict.

- fccf8cf, `OutcomeOfANodeThatLeftTheTreeIsIgnored`. With its remedy taken out it fails on all 10 seeds, with the wrong
  outcome that it was written for. With the root's holding back taken out, it and the new scenario both fail on all 10.
- 9ae5235, the checker's mutex rule. On 200,000 random histories it agreed with the old rule wherever clocks were equal.
  With skew it agreed with a comparison of all pairs that excuses only an overlap which that skew could produce.

**The simulator once crashed** on seed 2 at `nemesis.cpp:119`, and passed after a rebuild. Seeds 1 to 20,000 are clean
under the address and undefined-behaviour sanitizers. That line steps through objects that each contain a `Lane`, which
grew in a8a5b34. Compiling `nemesis.cpp` alone against the header from before gives the same crash, on the same seed and
line. So it was most likely a stale object file, from sources that changed during a build.

## Two more changed tests, and the fix to lending

All three were checked by reading, in a separate review. No remedy was taken out to see a test fail.

- **6e6fd0e,** `StoppedRank.ACollectiveWaitsForItAndALockSaysToCallAgain`, is as strict. The old test demanded an endless
  wait, which the contract no longer allows. The barrier is still seen waiting for twice the timeout, with the same
  settings. The lock must now also fail no sooner than the timeout, name the holder, leave the word alone, and not take
  the mutex later. A waiting lock is seen to stay out for 200 ms, on top of those two seconds. Neither version shows that
  the barrier waits for the paused rank alone, since rank 0 has not entered it either.
- **41aa26d** removed two lines from `InPhase.AllElseIsRefused`, and lost nothing. They began a phase with a write access
  open and expected its end to fail. That phase is now refused, and a new test demands so on every path and every rank,
  for a seal too, and that the stores arrive. The two checks that left `ferry_access_end` could now be reached only by a
  call that overlaps a collective on its segment, which `ferry.h` forbids.
- **110d513,** loans: no fault found. A write that is reused after a failover can spoil only a deposed copy, whose mirror
  has left the epoch. A primary without a mirror reads the clock after it has the payload, so a pause in between makes it
  refuse. Each write is lent once, so a refusal cannot repeat for that reason. Two costs remain. After a takeover with no
  node left to mirror, the old primary keeps its log, up to 32 MiB a shard, until a repair. And a lent write to an
  expelled node reports `FERRY_ERR_LOST` up to a lease late, as do the writes behind it.

## The check's exemption for a kept mutex (`ab9552e`)

No older rule became weaker, but the new exemption was wider than the promise. It excused a lock's
`FERRY_ERR_UNREACHABLE` even if the holder was killed just after locking; without limit once any rank's record had ended
early; and for a hold up to 3 s shorter than the timeout.

41a51f1 narrowed it (`check/checker/holds.py`). One live rank must have been able to hold the mutex for a whole timeout of
that lock. A hold begins within its own lock, after the last holder let go or died. It ends with its unlock, or one lease
after its rank was killed and the view store was up: nothing promises how fast that news travels, so the lease is the one
allowance left. A record that ends early hides a hold only until its rank dies, and while nobody else had the mutex.

Twelve jobs with 159 faults passed, but only 6 of their 676 such locks needed the exemption, since a fault nearby
explains any timeout. Three jobs with a timeout of 6 s, and mostly resets and killed ranks, needed it for all 43, and
passed. A lock that was made to ignore a change of holder was caught 10 times in one job, as it was by the old rule.

## All of the code, from end to end

`src/`, `include/`, `apps/` and `bindings/` were read in full, beside `ferry.h` and `docs/model.md`.

**Fixed,** each with a test that was seen to fail first.

- A get could leave stripes locked for good. A local get of sealed memory with no mirror met a gate that had just closed
  for a repair, took the lock, and tried again. The second try noted that it needed no stripes, in the field that also said
  which were locked, so none was unlocked. Every later write there hung.
- Flushes gave `FERRY_OK` as soon as the repair of unprotected memory began, while it still had one copy.
- Under `--survive --restart-agents`, an agent that could not be started again ended the whole job. It is now tried
  again every 5 s.
- In `ferry_init_with`, the other ranks waited for good if one had a mistyped setting, or if an agent other than node
  0's ended before it had joined. Every agent now says that it is up.
- `armci_msg_sel` fenced only after it had chosen, so its root could return before the others' writes had arrived.
- A rank whose own agent had stopped named only its healthy target in the error. `mpich.armci.give_up` failed once for
  that reason, when such a rank was the first to give up. The error now says that the rank's own agent is silent.
- In Python, waiting for a get whose failure `test()` had reported returned an array that was never filled. And
  collecting a buffer of an earlier job freed the current job's buffer at the same address, which zeroed it.

With those, a Python collective that gives `Lost` now carries its result, since it was carried out. Its check is in the
same test as the failed get's, and was not seen to fail by itself.

**Not changed.**

- A malformed group. Its member could guess the set that was meant, by dropping repeated and unknown ranks, and refuse the
  call there. But where the guess is wrong, or it alone calls, it would wait for good instead of being told at once.
- A lock that timed out. The library could send an undoing swap after it, but the word names a rank and not an attempt, so
  that swap could release what another thread of the rank holds. `ferry.h` now lists what the caller must do in each case.
- Without a launcher, an agent that is killed after it is up and before it has joined still leaves the others waiting.
- `ARMCI_Malloc_local` memory of 16 KiB to 1 MiB ends with `ARMCI_Finalize`. `armci.h` now says so.

**Written twice,** and now once: a node's Unix sockets (`net/local.h`), the search of `PATH` and a process's CPU time
(`base/sys/programs.h`), and the frame of a collective (`lib/api/collective.h`). Every setting is in use.

## Riding replies, lending to direct gets, datagrams and failover (`32a5577..45921e2`)

Read against the five promises in a separate review. No way to a wrong answer or a hang was found.

**Fixed.** While the view store was down, a direct get of sealed memory still asked for a loan, which its rank then had to
refuse. Each such block was fetched twice. A rank now asks for one only while its node is a member, as a lane does.

**Tests that had lost strength, or were missing.**

- The `links` fuzzer (`d84b2fb`) excused the end of an accepted connection if any dialled one to that peer might ever have
  ended, and took the links' own word for which connections they had refused. It also never checked that the sender hangs
  up. Links that never hung up, and links that always did, both passed its 1,531 inputs. It now knows which connection
  may have carried whose replies, and both fail.
- Since `dacabae` every simulated job had datagrams, which can hide a fault in the pings on connections. A job on one
  machine has none. A third of the seeds now run without, and 330,000 seeds passed.
- Halcyon's three fault tests have four nodes, so the new default of `FERRY_PHASE_NODES` moved them all to partial sums.
  They now run both ways.
- Nothing tested a rank's check of membership on a lent reply. Without that check, the new test reads bytes that were
  written after its node was expelled.
- `docs/model.md` gave extra time before expulsion only to the last two nodes. Since `42de198` any node that holds an only
  copy gets it.

**Checked, and left as they are.**

- The exemption for a kept mutex (`41a51f1`) is strictly narrower. Each recorded hold lies within the old one, and an
  unrecorded hold needs the old condition and more.
- The simulator's riding replies (`d84b2fb`) change no oracle, and reorder more than real links can. One thing is kinder
  than TCP: when a carrier breaks unnoticed its acceptor is told at once, where really its dialler times out. That other
  path is taken whenever the break is noticed.
- The simulator's back-off and datagrams (`dacabae`) change no oracle either.
- The comparison with `memcpy` (`d34d029`) is fair. Both sides copy the same pages to the same buffer, each after a copy
  from the other source, with the same clock and the same check. The ratio is of two medians from a histogram with 32
  steps to a doubling, and is no longer `get_64k_us` divided by anything.
- A pong carries its lease and the view that it needs as one pair, counted from its ping, so no order or replay of
  datagrams makes a lease longer. A replayed ping can put off a takeover only while its sender still answers.
- A get that another thread issues during `ferry_unseal` could outlive the seal, but `ferry.h` forbids that overlap.

**Those changes, read in a separate review.** `57ad97f` is right, and in `a94f05a` the `links` oracle and Halcyon's tests are
stricter. But a third of the seeds had lost their datagrams, and since `32a5577` the other seeds, the fixed scenarios and
`tests/halcyon` with its 13 crashes had lost their runs without datagrams or partial sums. All now run both ways. The
fuzzers run for 20 s instead of 10, since new targets and attacks share that time. No assertion or limit was loosened.

## The last rule of the check and the last two fixes, read in a separate review

**`7e11e48`: the check was wrong, and the new rule was too wide.** In the record node 3 was killed, and node 5, the mirror
of its rank 6, was paused 0.448 s later. The lease of 0.5 s had not run out: rank 7, mirrored elsewhere, was served again
at 0.483 s. So nobody could serve rank 6, and it was served as soon as node 5 woke. But the new rule excused any memory
with no confirmed write since the last crash, however long ago and wherever it lay. Now the faults must have ended within
a lease and 3 s, the memory's home must be down, paused or just hit, and no get may have been served since the crashed
node's leases ended. In that record it excuses rank 6 alone, where it had excused 6 and 7.

**`2f9f073` loses no true warning.** The mark is saved, logged and repaired with the write's place in the duplicate
filter, so it comes back exactly when the direct addition is the one that counts; a copy that applies the write anew
gives its own status. A direct write is never merged, and `INEXACT` outranks `UNPROTECTED` on both paths. Saved results
are dropped by the origin's next write, and are bounded by its ops in flight: a rank has 1,024, a third of them for one
shard, so about 8 KiB for each rank against a message limit of 32 MiB. Their cost in time was not measured.

**`d17664e` neither drops nor doubles a piece.** After a search for a slot times out, the next piece is refused if nothing
was accepted, and is otherwise deferred with all that follow, which gives `TIMEOUT`. One blemish is left: that
`TIMEOUT`'s message names the target, though it was this node's own mirror that was silent.

## Found by the last run under ThreadSanitizer

Two tests failed there, and neither was changed. `ferry status` showed a rank as waiting for a stripe that it had got
since and was stopped in, because a wait is erased only when its call ends. And the launcher did not notice that the
agent's program had gone, because that sanitizer turns `vfork` into `fork`, so the child could not report it.

## Stalled ranks, loans, mapping and lifetimes: a separate review

A separate review read this code for places where two fixes meet. Each finding has a test that failed
before its fix.

| Finding | Why | Fix | Test |
|---|---|---|---|
| **Stores were lost, with every call OK.** A rank stalled in a write to bytes under its own open write access, then flushed and stored there | The lane copied the write's shadow back later, over those stores | Such a write goes through the agent, so it never has a shadow | `ItsLaterStoresThroughAnOpenAccessSurvive` |
| A stalled exact sum warned falsely | The lane wrote shadowed bytes to the segment too, and the rank judged its range by them | The lane leaves those bytes alone | `AnExactSumWarnsAsIfItHadNotBeenStopped` |
| Blocked writes starved the other ranks of their node | They are tried one at a time. If that took over 100 ms, the next pass began before the queue had moved | A pass ends before the next begins | `BlockedWritesOnASlowLinkDoNotStarveTheRest` |
| A rank with no heap left was ended by any status but OK | The message was built in a `noexcept` function. Behind that, a wait could throw and give `NO_MEMORY` for an atomic under way, or leave a get writing to its buffer | Messages have fixed room, waits cannot throw, and a get that fails is abandoned | `ARankWithoutMemory` |
| Under `mlockall`, each large put took and zeroed its own size in memory | The room reserved for a copy was filled in at once | It is unlocked before it is made writable | `ALargePutTakesNoMemoryForACopy` |
| Under a `ulimit`, an allocation that fits was sometimes refused | It was placed around freed room that was not yet swept, and so split the heap | A cramped heap sweeps from the bottom, and takes the lowest place | `WhatFitsDoesNotDependOnHowFarSweepingHasCome` |
| Under a `ulimit`, a lane's receive buffers could fill the heap, which ends the agent | Nothing bounded them by the room set aside | They stop there, and further writes are copied | `ReceivingTakesNoRoomFromSegmentsOrTables` |

**Suspicions that proved false,** by reading unless it says otherwise:

- A rank under `mlockall` cannot discard its forfeited page. It unlocks the page first.
- A shadow is taken from a buffer that has been reused, or dropped while its rank can still store. The ticket only rises,
  and is read again after the copy; a shadow goes only when the ticket has moved or the process has ended.
- A write that was put off is overtaken by a later one of its rank, or merged and then applied twice. No order of
  retries, refusals and merges was found that does either.
- Taking a merged sum apart changes a buffer that is on loan. That can happen after a resend, but only for a shard with
  one primary for ever, which has already used up that number.
- Freeing a segment unmaps a chunk that another thread uses for another segment. Chunks count their users.
- A lease is skipped while a child, or a descriptor in transit, can still reach the memory. Both keep the lock. And the
  report for a restarted agent does not vouch for the first one.

**Left as it is.** Gets that land in the same buffer at once count as damage, as `ferry.h` says. A program that did this
for 5 s made up to 626 such reports against one healthy link, and no call failed. A rank with no heap left is still
ended if it must record the first warning about a write, or makes a thread's first call; and it loses an op's slot if
it cannot record that op.

**The changed tests.** The stories of the `carry-on` rule are stricter.
Three tests are as strict as before: the numbers of a group's rounds, the barrier after a crash without
room, and the repair that is held open by the store. Three had lost something, which is now back. With no repair after
a death inside a write, no scenario demanded that a damaged copy gives way. The test of lending no longer tried pages
as the agent reserves them, nor checked that a page was really small or split. And the test of going home no longer
wrote during the pause.

## Half-failures, little memory and groups: a separate review

Its reader had written none of this code. The scenarios are in `tests/sim/blame_test.cpp`, and each runs 20 times.

| Finding | Runs that failed | Fix (`8fd58d7`, `9014053`, `8d6ebdf`, `6c7f8f3`) |
|---|--:|---|
| A sick node expelled a healthy one. Its other bad path still carried a small answer now and then, or healed first, and for that moment the node thought itself well. Random seeds met this three times | 20 | Its doubt lasts for 4 leases |
| Damage to collective messages larger than a probe hung the job | 20 | The probe is as large as the message |
| A fault that spared the usual probe passed for one between two nodes, so the healthy one could be expelled | 2, and 14 of the previous row's | After half of the 7 leases, examinations use the size that fails |
| The others give a node with only copies twice `FERRY_EXPEL`. But if it was cut off, it gave itself up after half of that, and the copies were lost | 20 | It waits as long as they do, and expels nobody while its links heal |
| A node that alone had lost the view store answered pings and probes, but never heard of a failure. The next collective after one hung | 20 | It counts as silent in the end (`core/liveness/store_monitor.h`) |
| **One fault lost mirrored memory in a full job.** The new mirror declined, the deposed sick node took that for a repair that had stopped, took its shard back alone, and was expelled with it. Random seeds met this three times | 20 | It stands by through a decline for lack of room, and does not go on alone while it doubts itself |
| An expulsion could land just after its subject had come to hold an only copy | The one run | The event states that precondition |
| A sum that was gathering behind another rank's waited for good once that one was set aside for a stopped rank (`stalled_ranks_test.cpp`). Random seeds met this twice | 20 | Setting a write aside releases what it held up |
| Groups that wait for each other hung (`tests/faults/groups.cpp`, with real processes) | The one run | Queries carry the rounds that wait for theirs, and a cycle is refused |

A cycle needs no timer to be certain. Each step in it says that some rank entered one round before another, and that stays
true however late it is heard. Only a failure can make it false, so each failure clears what was gathered.

**The first fix was wrong, and the seeds said so at once.** Of two nodes, the one that had gone on alone was still in doubt
when the other expelled it, and all memory was lost: 2 seeds in 8,000. Past doubt no longer holds back a node with only
copies (`9d62f66`). That has a scenario too, which failed 9 times.

**Found and not fixed.** Mirrors that left a paused node do not go back to it. It stays emptier than the others, and an
allocation that would have fitted can then fail. In the simulator, three half-full nodes could not be filled after one pause,
in 20 runs of 20. Moving the mirrors back would stop their shards a second time, unless a repair runs in the background.

**Suspicions that proved false,** by reading unless a run is named.

- *A swap of roles skips a lease.* The old primary stops before it says `quiesced`. Leases belong to pairs of nodes, so the
  new primary reads under the same promise that any primary needs.
- *A write access that ends during a drain leaves the copies different.* Its put is with the lane before its hold is
  released, and is sent again in the next epoch. A rank that dies before that leaves the hold, and the copy counts as damaged.
- *A mirror's refusal of an allocation is lost in a swap or a reset.* Every acknowledgement repeats it, and a drain waits for one.
- *An offer that crosses a decline leaves a node unasked for good.* A late offer costs one more decline, and each decline
  makes the node measure again.
- *A repair leaves out partial sums that were written before their memory was reserved.* A slot is used only after its
  reservation has succeeded on both copies.
- *Forgetting a group reuses a round's number, and so a cached block or a segment's id.* The era is in the upper half of the
  number, and everything that keeps one keeps 64 bits.

After the last fix, 120,000 fresh seeds passed. So did 50,000 of a campaign that was not kept, with one fault in every job,
tight memory in three of four, small probes in half, and cuts of one link or of one node's store that may never heal. It had
found two of the three losses above, in its first 94,000 seeds, so these runs are too few to show that none is left.

The `Room` line of `ferry status` was read and not attacked with runs. It counts crashes of nodes, not of machines.

## Background repair, drains and sealed gets: a separate review

The reviewer wrote none of this code. Each finding has a test that failed before its fix.

| Finding | Test | Fix |
|---|---|---|
| **A pool gave wrong sums, and no error, after two crashes.** Two nodes hold a round's outcome before any rank acts on it. If both fail, the survivors decide that round afresh. They then took the dead for ranks that had never begun, and left out their partial sums and their unfinished tasks. Or they staged totals again from blocks that the dead had already changed. Plain phases share the first and the last of these | `LostOutcome`, with real processes, loses each round of a pool in turn. It kept failing until the third of these was mended | One more round before anybody acts on an outcome (`4daab5c`) |
| **`FERRY_REPAIR=wait` did not wait after a crash that nobody reported.** A node without power looks paused, so its shards were served with one whole copy, and a second crash lost fenced data | `AJobThatWaitsForRepairsAlsoWaits...`, 20 runs of 20 | It waits after any silence (`bd75862`) |
| **`ferry drain` called a node empty that held the only copy of a shard.** It counted primaries and mirrors, but not old copies that a takeover or a merge still needs | `Drain.IsNotOverWhile...`, with real processes | Those count too (`22a8e08`) |
| A claim copies the counter into a cell. On a copy that is being refilled, a digest can make the cell's block true before the counter's, and the cell then kept a wrong task. This takes over 8,190 cells | `Refill`, which feeds a mirror that log by hand | An atomic's old value closes its gap first (`c28343e`) |

Two random seeds of `ferry-sim --pools` led to the first. They failed for a reason of the simulated rank's own, but the library
leaned on a last round in the same way. The cure costs a phase with partial sums two more rounds; their time was not measured.
A round was also added after a survey of unfinished tasks. That rests on reading alone, and has no test that fails without it.
Other collectives can still be decided afresh, which [the model](../docs/model.md) now says.

## Pools, packing, fills and saves: a separate review

The reviewer had written none of this code. Each finding has a test, which was seen to fail before the fix.

| Finding | Test | Fix |
|---|---|---|
| **A confirmed save was deleted.** A failed attempt removed its folder, so its number came round again. A rank that had been expelled just before that removal woke, and removed the later save | `tests/faults/saves.cpp` | A failed attempt leaves its empty folder, so no number is used twice |
| **The same, if the first rank saw the newest folder late,** as on a file system that caches listings. It took that folder for its own | The same file | Only making a folder takes a number |
| **Wrong sums from a build by clang.** The line that saves a task's old bytes had landed inside an `#else`. On one node, the write of a rank that died was then undone with other bytes | `tests/fuzz/packing.cpp`, which clang builds; also `tests/faults/pools.cpp` on a library built by clang | The line is outside it |
| **Half a task counted as a whole one in Python,** if it raised and the program began another `for` over the same pool | `tests/bindings/global_array_test.py` | A new loop first gives the task back |
| `FERRY_ERR_RANKS_FAILED` hid `FERRY_ERR_INEXACT` for good, in every collective. Pools and Python's arrays then said that all was well | `tests/faults/inexact_sums.cpp` | The next fence reports it. The end of a pool reports it first |
| In a pool, that warning died with the rank that had met it | The same file | A finished task's warning is stored beside the counter. A repeated task adds zeros in place of its counted parts, which warns again |
| A rank without heap was ended by its first warning about a write, or by a thread's first call. A get that was refused kept its op | `tests/faults/waits_without_memory.cpp` | None of the three needs memory now |

**Not fixed.**

- An inexact sum still goes unreported if a run that never finished took it out of its range, and later terms brought it back.
  The same holds if one thread's fence takes another's warning, and the rank dies before it has stored that. Only a mark
  kept by each copy would close both, and on one node no lane sees the write. Both were found by reading.
  The second has since been reproduced, and closed without a mark ([task-pools](task-pools.md#the-second-design)).
- By reading: a rank that runs out of heap between two rounds of a pool's meeting returns, and is then a round behind the others.
- By reading: in Python, an `Inexact` left from earlier sums is raised by the first barrier of `fill`, before anything is filled.

**Suspicions that proved false,** by reading unless a run is named.

- *Packed replies hide a black hole.* With replies packed from 512 bytes, ten scenarios failed. Their one reply is all zeros, and
  packs to less than the simulated fault catches, so it met no fault. A trial's probe is as long as the unpacked reply. A new scenario
  shows that such replies blame nobody, and that the first large one is noticed. Random seeds now pack replies and repairs from 64
  bytes: 8,000 passed, and a bug planted in the unpacking of a repair failed the first.
- *A repeated task cuts its strided, scattered or scaled accumulates differently.* `tests/faults/pool_shapes.cpp` kills five ranks
  and a node among all of those, on packed sums and partial sums. It passed 25 times on one node and on three.
- *A packed sum rounds a tie, a negative zero or an extreme quantum differently.* The offset is an even number of quanta, and both
  paths take their constant from one clamped function.
- *A strided accumulate of libarmci with a misaligned stride updates aligned elements without atomicity.* It decides row by row.
- *A sweep forgets a task that is about to be run again.* The task is in a cell until its last run has been fenced.
- *A fill that is cut into pieces loses its place in the pattern.* Pieces are multiples of the pattern.

**Changed tests.**

| Change | Verdict |
|---|---|
| `BeyondExpelTheCacheAnswersNothing`, split in two | As strict. Both placements are tried, with the same fault and the same demand |
| `OnlySealedMemoryIsCached` | Weaker: it would have passed with the cache never asked for mirrored memory. It demands hits again where the mirror cannot be local |
| The two `Room` scenarios without leftovers | As strict. That setting is the behaviour that they were written for |
| The audit of moves, and of a job at rest | Stricter |
| The audit of lost shards | Weaker: after a merge it still excused a loss if either node had failed. A merged copy now counts alone |
| One seed in four aims at repairs | That took a quarter from all other faults. The suite now runs a third more seeds |

**Suspicions that proved false,** by reading.

- *A repair packs bytes that a rank is storing into, and spoils their neighbours.* The packer loads each number once, and
  takes widths from what it loaded.
- *A merge applies a write of the tail twice, or loses its receipt.* The filter decides, and the write records the receipt.
- *A fill of 4 MiB overtakes the bytes around it.* It is parked until all of its range has been sent.
- *A deposed or refilled copy answers a sealed get with old bytes.* A write that it lacks was confirmed in a later view than
  its own, and a refill goes into another copy.
- *The loser of two hedged replies writes into a finished get.* The decoder asks for the landing again before each read.
- *Leftover pages keep old bytes outside the gaps.* A segment is adopted only if all that it has backed lies in gaps.

**Not fixed.** A rank admits a large allocation by the machine's free memory, and does not count leftovers that the agent would
give up. On a full machine that could refuse one needlessly, for up to `FERRY_EXPEL`. This was read and not reproduced.

With these fixes to the protocol, 100,000 fresh seeds passed, half of them without datagrams, and 100,000 with pools
and packed sums. `Moves.EveryKindOfWriteSurvivesPausesAndDrains` is new, and found nothing in six runs: it mixes fills, stores in
place, phases, allocations and sealed gets on real processes, in parts of 5 MB.

## One get and one accumulate, followed by a separate reader

A separate reader, who knew Global Arrays but not ferry, started from the README, followed a get and an accumulate along every route,
and looked for where an element-wise maximum would go. All of this was reading: the maximum was not built.

| What had to be guessed | Mended in |
|---|---|
| **The recipe for a new write gave wrong answers.** It left out `SharedMemoryRoute::write`, where a maximum would have been a put, on one route only. Nor did it say that the order of verbs matters, or that the protocol's version must rise | [The steps](../docs/internals/data-path.md#adding-a-kind-of-write), and comments at both places |
| How a get ends, who frees an op, and which functions and messages lie between the files that were named. Deferred writes were not mentioned | The architecture, and [a new section](../docs/internals/data-path.md#from-a-call-to-its-completion) |
| That a small job's gets usually skip the agent, and what "small" is | The architecture |
| "Applied" against "finished", and "the lane is taking such writes just now". Two reasons to relay a write were missing | The tables of routes |
| What a local get does when its checks fail. One check was said to follow the copy, but comes before it | The data path |
| That file names are relative to `src`, and in which folders six of them lie | The architecture |
| Words not explained: relayed, reap, landing, reach, channel, inbox, parked, put off, deferred, sealing, registered buffer, "the shell" | The glossary, and `lane.h` |
| Two words for one thing: own socket and direct get; block and line; bounce buffer and staging; durable and settled | The glossary |
| One word for two things: run, pack, piece, request, holder, held, transport | The glossary |

**Left as it is,** since it takes a change to the code. The names in the last two rows are explained, but still clash. A verb's effect
is still written twice, each time with a last branch that takes any verb. A `switch` in both would let the compiler find them.

| The cap on a simulated task's thinking | **It changed a workload to pass, and is reverted.** The audit was wrong to count a scripted sleep as a hang, so its clock now stops meanwhile. At `fd35445` the five seeds fail without that, and pass with it |
| The fuzzers' messages (`d94b7ec`) | As strict: every field is drawn. But pools then added three verbs, which put `drop` and `forget` out of reach, and nothing drew receipts or their flags. **All are drawn now,** and a minute of each target found nothing |
| Halcyon's sabotage points | As strict. Each old point has a successor, and a point that is never reached fails its test |
| The suppression for UBSan | Sound. It is one check, in the agent, in the two tests that leave it no descriptors. Later it proved never to have applied: GCC's UBSan reads it only at the first finding, when it can open no file. `tests/support/no_descriptors.cpp` now has it read at the start |
| `docs.slurm` | Sound. It demands an expulsion, a lost rank, a failover and a verified result |
| `docs.clusters` without its stand-in for `srun` | Sound. That script moved to the page on Slurm, which runs under Slurm itself but needs root. `Machines.TakeTheirPlacesFromSlurm` covers the variables without root |

## Lent replies, slabs and sealed gets: a separate review

**Large replies on a rank's own socket were lent from the segment** (`118da89`), and only their checksum stood between a later
write and the caller. Two new tests in `tests/faults/lent_replies.cpp` failed on that code.

| What went wrong | How |
|---|---|
| **A get returned `FERRY_OK` with a write that no mirror had** | The reply lay unread, the mirror was paused, and a put moved 40 from one word to another. XXH3 adds up products of each word's halves, so for the chosen low halves the checksum stayed the same. That is unlikely by chance, but a promise must not depend on the data |
| A healthy link was reported as damaged | The bytes changed, which spoilt the reply, and changed back before the copy was made. Any data will do |

**Replies are copied again,** which also removes the second request and the decoder's excuse for a wrong checksum. Summing in place
and letting the kernel copy would mend the first fault only, since a store through a pointer takes no stripe.

**Read, with nothing found,** and with no new tests:

- `libarmci`'s slabs. Every rank fences before the ranks agree to free, and zeroes its part before they can agree on the next
  array. Only arrays of the whole world use slabs, and every transfer is checked against the part that will be zeroed.
- `base/data/copy.h`, with overlap either way, and strided replies that land in the caller's buffer.
- The window of sealed gets, and their own share of ops (`d7f15df`). With the least `FERRY_STAGING`, the sixteenth that is theirs
  alone is 64 KiB: a block of the cache, but not the largest piece.

## Reviews of the third round

| Part | What was read | Found | Wrong answer or loss? |
|---|---|---|---|
| A copy that is being made | `core/replication`, `core/view`, failover and moves, `lane/holding`, `lib/rma/accesses`, and the tests that had changed. 75,000 new simulator seeds | Three defects, and a wrong load in the simulator | **Yes: one wrong answer,** which lost a survivor's fenced stores |
| Pools | `lib/tasks`, receipts and tallies, merging in a stream, partial sums, the marks of one node, Python's loop, Fortran's calls, and the changed tests | A hang, and an end that missed a lost output | One wrong status. No wrong sum, and no loss |
| Pools, afresh | The same, the fold, tallies in repairs and merges, and four changes to tests | Two lost warnings, and a hang | **Yes: a wrong sum without its warning,** in two ways. No task counted twice or not at all, and no loss |
| Pools, a third time | The same; the inexact flag in repairs, moves, merges and reused gates; deferred and blocked writes; the short path; Python's loop; five changes to tests | A lost warning | **Yes: a wrong sum without its warning,** after a pause and two crashes. No task counted twice or not at all, and no loss |
| Pools, a fourth time | The same; every way in which the inexact flag travels, the fold, deferred writes, undoing on one node, claims of distant cells. The simulator's pools now leave the exact range | A hang, a needless warning, and a blind spot of the simulator | One wrong status. No wrong sum, no lost warning, and no loss that the model does not state |
| Pools, a fifth time | The room for tallies, a pool's beginning and end, the last two fixes, tallies in a rejoin's tail, and Python's loop. 10,000 new simulator seeds, and 395 real jobs with crashes | [Two needless refusals, and a repair that waits](#pools-a-fifth-time) | No |
| Warnings and leaving | `launcher`, `store/movable_log`, the early expulsion, `inspect/inquiry`, `lib/saves`, Python's `saves.py`, and the changed tests. The history check gained leaving | Two hangs, a second log, a lost event, a signature that could be borrowed, and a needless warning | One wrong status. No wrong data and no loss, though the second log could have led to either |
| Flow control | `net/flow_control`, `budget`, `links`, what relied on order, refusals, trials, the choice of mirrors. 105,000 inputs of the links' fuzzer, and ten real machines on loopback | A stall of a lease, a false sign of a full link, and a grant that could be lost | No |
| Lent replies | `replication/lender`, every writer of a mirror's copy and every end of its role, repayments, ranks that read a mirror, kept checksums | A long recall | No |
| A copy that is being made, afresh | The same code after those fixes, with the heap and the decoder; three changes to the simulator; what holds if messages are in order only within a shard | Two losses, behind one excuse of the simulator | **Yes: two losses** of fenced data by one crash. No wrong answer |
| Saves, short writes, allocation, bindings | `lib/saves`, Python's saves, arithmetic and indexing, Fortran's sections, the short path for writes, parallel allocation, and a refused get's change of holder | Two races in saves, three faults in Fortran, and one in Python | **Yes: two losses of a confirmed save,** and wrong answers without an error in Fortran and Python |
| A copy that is being made, a third time | The two cases that were left, `core/view`, failover, merges, `lane/holding`, and six changes to tests. 2,000 random stories of pauses, gets and one crash, and 8,000 with cuts and writes too | Both cases were losses, and another excuse of the simulator was too wide | **Yes: those two losses.** No other, and no wrong answer |
| A copy that is being made, a fourth time | `core/view`, failover, merges and rejoins, `lane/holding`, the way of `FERRY_ERR_UNPROTECTED` to a fence, and two changes to tests. 4,800 random stories of pauses, cuts, writes and accesses, with both copies compared at each rejoin | A missing warning | One wrong status. No wrong data, no unequal rejoin, and no loss that the model does not state |
| A copy that is being made, a fifth time | `core/view`, failover and moves, `lane/holding`, primary, mirror, repair and merge, accesses, and the last fix. 10,500 new simulator seeds | A shard that stays unprotected although all nodes are back | No. Its warning is true |
| Saves, afresh | `lib/saves`, its C interface, Python's saves and exports, and Fortran's calls. Real sizes, 16 types in 5 shapes, and 19 jobs with two failures around a restore | [Three kinds of save that could not be read back, a save that was missed, and a file that was replaced](#saves-afresh) | **Yes: no confirmed save of 2 GiB a rank could be read,** one wrong "no save", and a user's file lost to an export. No wrong bytes, and no save removed |
| Saves and the bindings, a third time | `lib/saves`, its C interface, all of the Python package, and Fortran's arrays and saves | [Half-done work replaced a save, a stranger's folder hid one, and three smaller faults](#saves-and-the-bindings-a-third-time) | **Yes: a good checkpoint replaced by a half-done one,** and a save that could not be read while that folder stayed |
| Saves and the bindings, a fourth time | What the third left, saves of groups, Halcyon's checkpoint, the Python package, and a warned keeper of the log | [Half-done work replaced a save in Python, masks were ignored, Halcyon could not resume, and two faults of the launcher](#saves-and-the-bindings-a-fourth-time) | **Yes: a good checkpoint replaced by a half-done one,** another that Halcyon refused, and hidden elements in a sum |
| Saves and the bindings, a fifth time | The fourth's fixes, the Python package with 19 kinds of operand, Fortran's pools, Halcyon's resume, and the examples of saves | [Half-done work replaced a save in Fortran, two faults of Python's refusal, and a wrong product](#saves-and-the-bindings-a-fifth-time) | **Yes: a good checkpoint replaced by a half-done one,** a remote view times a matrix, and a stale read after a refused save |
| Saves and the bindings, a sixth time | `ferry_refuse_next_save` with groups, deaths and threads, every call of both bindings that can hide failed ranks, and 46 uses of views of 13 types | [Two ways past a refusal, and three wrong conversions](#saves-and-the-bindings-a-sixth-time) | **Yes: a good checkpoint replaced after a `TaskError`,** and a remote flag taken for a position |
| Saves and the bindings, a seventh time | Every path that takes the news of failed ranks, the sixth's fixes, and 62 uses of views of 16 types | [Three more ways to hide a failure, one rule for them all, and four wrong values](#saves-and-the-bindings-a-seventh-time) | **Yes: a good checkpoint replaced, in any language,** a rounded integer, and hidden elements in a sum |
| Saves and the bindings, an eighth time | The seventh's rule, with groups and both bindings; the barrier after an atomic; warnings that a loss outranks | [A group's save stood for the job's refusal, and two more ways to forget an inexact sum](#saves-and-the-bindings-an-eighth-time) | **Yes: a save that should have been refused,** and an inexact sum without a warning. Each needs a loss as well |
| Dormant copies and rejoining | `core/view`, failover, `lane/holding`, primary, mirror, repair, and five changes to tests. 15,998 random stories aimed at rejoins | [Whole copies given up, and two nodes that both went on alone](#dormant-copies-and-rejoining) | No wrong answer. One more crash could have lost data |
| Moves, afresh | `core/view`, moves and gossip, `lane/holding`, primary and mirror, sealed gets during a move, and three changes to tests. 12,000 random stories aimed at moves | [A sealed get of a write that then vanished, a needless wait, and a missing back-off](#moves-afresh) | **Yes: one wrong answer,** after two failures during a move. No fenced data lost |
| Dormant copies, afresh | The last review's fixes, what it left, and its changes to tests. 12,000 random stories with merges | [Two more ways to give up a whole copy, and moves held up for good](#dormant-copies-afresh) | No wrong answer. One more crash could have lost data |
| The last changes to rejoins, gossip and mirrors | Striking from a tail, the wait of a waking node, news without the store, the choice of a mirror, and five changes to tests. 20,000 runs of random stories, and 6,000 seeds with pools | [Nothing that needed a fix](#the-last-changes-to-rejoins-gossip-and-mirrors) | No |
| libarmci, the C interface, collectives, starting, the apps | All of `armci`, `lib/api`, `lib/collectives`, `core/collectives` and `lib/startup`, Halcyon, half of the benchmarks, and Global Arrays' calls of ARMCI. 9,720 random transfers of odd shapes | [Sizes that were freed too early, a get in the wrong order, and a selection of a NaN](#libarmci-the-c-interface-and-collectives) | **Yes: three wrong answers,** each on unusual input. No loss |
| Flow control and the start of a job | The two lines of the sender's budget, grants, dialling at the start, the third choice of mirror, the wait for a slot, pages taken ahead, and eight changes to tests | [One silent machine stopped all replies, and four tests had gaps](#flow-control-and-the-start-of-a-job) | No |
| Flow control, afresh | Grants, budgets and the lender | [Four needless waits](#flow-control-and-lent-replies-afresh) | No |
| The meeting, the log and leaving, afresh | `store`, `launcher`, and five changes to tests | [A warning that cost the job its log, and three lesser defects](#the-meeting-the-log-and-leaving-afresh) | No |
| Moves | The handover and gossip | [Five defects](#moves-that-never-stop-for-the-store) | **Yes: a stale get** |
| Moves, a third time | The last fixes, and all that an old holder shows by itself | [News that spread too slowly](#moves-a-third-time) | No |
| The data path | `lib/rma`, `routes`, `completion`, and the new assertions | [A get that passed a flushed put](#the-librarys-data-path-afresh) | **Yes** |
| The data path, a second time | The other paths that take no lock | [A get that passed an atomic, and a lost warning](#the-librarys-data-path-a-second-time) | **Yes** |
| libarmci and collectives, again | The same, with sizes above 4 GiB | [A closed standard stream that overwrote memory, and four more](#libarmci-the-c-interface-and-collectives-again) | **Yes** |

**A copy that is being made.** Each of the three has a test that failed before its fix.

- **A dead rank undid a survivor's stores.** If `ferry_access_end` timed out, the rank kept its hold until its next collective. It could
  pass the bytes on with a mutex meanwhile. When it then died, they were fetched back from the mirror, under the next holder's open
  access. That rank ended its access and flushed, and the old bytes stayed. The hold now goes as soon as the deferred put is issued.
  A rank also calls itself a writer only if the gate is still open, since a closed one may be another copy's; that has no test.
- **A move stopped service for a lease.** The primary stopped although its third copy was behind and out of reach, since that node had
  answered through the store. It now serves until the copy has caught up.
- **A mirror took a rank's own get for a refetch,** if the rank had read the old primary with the new epoch. No answer reached the rank.
- **`--mixed` seed 725309 failed through its own load.** Simulated ranks held each other's notes in their write accesses, which
  `ferry.h` forbids. Each now holds its own note, and as before all the words that go through the log.

Three limits stay, all found by reading. A get still forgets a whole copy if a merge has come between: that takes two silent nodes and a
full job, and then a crash to lose anything. A holder that loses the store in a move's last round trips still stalls the shard. And while ranks send
small requests, a lane's repairs may fall to 256 KiB in 4 ms, which is slow over a long round trip, and also holds for a node that is leaving.

### A copy that is being made, afresh

Both losses begin alike. A holder is paused, the new mirror joins and is paused too, and no other node has room. Nothing is written, and
no rank fails. The two silent copies can be merged into a whole one, and the model allowed no loss by one crash.

- **One get made the primary forget both copies.** The first review had listed this as a limit. But a primary with no tail has nothing
  that the merge would lack. Only a merged copy may be ahead without a tail, so only such a primary withholds gets now
  (`AGetCostsNoCopyAfterARepairHasBrokenOff`, which lost the shard under all 20 seeds).
- **The return of a node did the same, with no get.** It was chosen as the mirror, had no room beside its old copy, and gave that up.
  Now no copy is given up for room before the merge, which frees that very room, and the merged copy's node is asked last
  (`CopiesThatCanBeMergedAreKeptUntilThereIsANewMirror`, 12 of 20). The price: if the partial copy's node has in fact crashed, such
  unwritten memory gets its new mirror only once that is known.
  The first fix failed one seed, in which a second shard took the freed room beside its own old copy. So a merge under way is waited for.

Two narrower cases were left to the next review, below. A merged copy that served forgot the old primary's at a get. And a merged copy
was overwritten in place if no other node had room.

| Changed test | Verdict |
|---|---|
| `Process::access` | Sound. Two ranks had write accesses open on the same bytes, which `ferry.h` forbids. Only other ranks' notes have left the held range |
| The simulator's `spare_memory` | Sound. The real one cannot overflow, and full nodes still decline copies |
| The excuse after a join, in `last_copies` | **Too wide:** it hid both losses. It now holds only if the joined mirror's node has failed too, which is a second crash |
| The excuse for a get after a failure | Needed, since nothing more may appear from a reported rank. The model had it under "Room for mirrors", but not beside the fourth promise |

Nothing was found in these:

- **Merges.** Only a primary with no partial copy behind it sends its tail, so the previous holder has a prefix of that and none of
  its own. A dormant copy changes nothing there, since its primary writes nothing. A throwaway fuzzer made 6,000 repairs and merges
  with real blocks, and the copies came out equal. It had odd sizes, all six types, packed sums and puts, fills, claims whose cells were absent,
  and old copies. It ran `LogChunk::skipped`, which only weighs a chunk, but nothing checks that weight.
- **Order.** A log, a stream and a refetch each stay within one shard, and their replies may overtake each other.

### A copy that is being made, a third time

Both cases lost fenced data by pauses and one crash, with nothing written and no rank failed. They were not rare among such faults. A new
scenario pauses nodes of a nearly full job at random, and crashes a node as soon as it holds an only copy. It lost a shard in 692 of
2,000 stories, and now in none (`NoPausesLetOneCrashLoseMemoryThatIsOnlyRead`). [The model](../docs/faults.md#room-for-mirrors) no longer allows either.

- **A get from a merged copy forgot the old primary's.** The first holder is paused, then the second while it repairs, and the first again
  after the merge, or else its room is taken. The merged copy counted as ahead even if the merge had brought nothing. Now it does only if a
  write came that it lacked (`AGetFromAMergedCopyCostsNoCopyIfNoWriteWasUnderWay`, which failed under all 20 seeds).
- **A merged copy was given up for room.** The first holder is paused, then the new mirror, and the first again after the merge. The primary
  crashes while that copy is overwritten. Now it rejoins with nothing copied, like any other old copy that is equal
  (`AMergedCopyIsNotGivenUpForRoom`, 11 of 20). Its blocks may hold stores of an access, which are in no tail, so the merge's last entry says
  whether there can be any (`AMergedCopyWithAStoreOfAnAccessIsNotTakenForEqual`).

We first kept the merged copy until some node had room beside it, which is less code. That lost nothing either. But in 60 of the 2,000 stories
a shard then stayed without a mirror for good, which the simulator's audit forbids. `model/dormant.pml` has no merges.

**What stays,** as the model says. Where no node has room for a new mirror, a write gives up the paused node's copy, and so does a get after
a rank has failed. One crash can then lose that memory.

| Changed test | Verdict |
|---|---|
| The excuses of `last_copies` | The narrowing was right. But the crash that lost a shard counted as the failure that lets a get give up a copy, which hid 328 of the 692 losses. Now only an earlier one counts |
| `EveryIdleThreadOfAnAgent…` | Sound. A lane that never got its short slice back would still fail it |
| Repayments in the fuzzer of ranks' own connections | Sound. It demands of them what it does of gets |
| Scenarios in four processes | Sound. Each runs once, and a failure or a signal in any process fails the test |
| The plant `move_without_draining` | Sound. It must skip both waits to plant that bug |
| `take_away` | Stricter, since two leavers are now cut off from each other too. They are no longer of different kinds |
| The rule `leave` | It no longer excuses other faults. But for a machine that exits by itself, the time now counts from its launcher's exit and not its agent's. And nothing bounds the time from the status to a collective's report but `progress` |

`AMergedCopyAnswersNoGetWhileTheOldPrimarysCopyCounts` demanded the first loss, since its merge brought nothing. In
`AMergedCopyShowsNoWriteThatTheOldPrimarysCopyLacks` it brings a write.

### A copy that is being made, a fourth time

**A fence gave `FERRY_OK` for memory that had one copy.** A write had given up a paused node's copy, and a new mirror was not yet whole.
Each node remembered for itself that the shard had been served alone, so one that had slept through that time did not know. Now the view
says so (`ANodeThatMissedTheLossOfACopyStillWarnsUntilThereIsAMirror`, which failed under all 20 seeds). A write in such a repair also
carries the warning itself, since the view no longer has it once the primary has crashed.

The stories had 11,065 rejoins, 1,060 of them after a merge. Sequence numbers and segments were always equal. Bytes differed only while
the primary had an access open or to be undone, or a holder had a put under way. The stories had no pools, so tallies were only read,
as were saved results and cut-offs. That comparison was not kept as a test.

Both changes to tests are sound. The excuse in `last_copies` only got narrower, and `AMergedCopyShowsNoWrite…` fails if a merged write is not noted.

### A copy that is being made, a fifth time

**Not mended: a large shard can stay unprotected after all nodes are back.** Five full nodes hold parts of 2, 1, 1, 1 and 3 pages, each
mirrored on the next. Node 1 is paused, and a write gives up its copy of part 0. Node 4 is paused too, so when node 1 returns, part 3 may
get its new mirror there first. Part 0 then fits nowhere. It would, if that mirror went back to node 4. But `Moves::is_room_needed` keeps
every node's room for a shard with one copy, even one that is too large for it.

In the simulator, with node 0 held up for half a lease so that it loses the race, part 0 still had no mirror 200 leases later, under
all 20 seeds. Without that rule it had one under all 20. The bytes were right, and the warning stayed on. The rule should count only shards
that the node can take. The campaigns cannot find this, since a segment's parts all have one size there, and the audit expects no move
while a shard is served alone. The story needed a change to the rig, and was not kept as a test.

The narrower excuse for a late `FERRY_ERR_INEXACT` in the simulator's pools is sound, judged by reading. Whatever it excuses was excused
before, and it ends just where `Rounds::conclude` stops passing the warning on.

### Dormant copies and rejoining

This read the [rules for dormant copies](dormant-copies.md). It found no wrong answer, and no write that appeared after its rank was
reported. Each finding below has a scenario in `tests/sim/holders_test.cpp`, and all are fixed.

| Finding | Seeds of 20 that failed |
|---|--:|
| After two holders had changed places, both could go on alone, each with some shards. Expelling either would then lose what had been written since. The shard still passed for dormant, so the view saw no rival. It no longer does, and `has_turned` has gone. | 20 |
| An allocation that fitted only one node cost the other's copy. It then stood, so the shard never got a mirror again. | 19 |
| After a broken-off repair, a write that the new mirror had missed cost a whole copy. | 20 |
| So did a write that the merge had brought. | 20 |

Stores of an access that a merge had brought cost a copy too. `AMergedCopyWithAStoreOfAnAccessIsNotTakenForEqual` had demanded that. It now demands
that the copies differ at first, that both stay, and that they are equal at the next get.

A throwaway test paused, cut, half-failed and crashed the holders of full jobs just as they rejoined or turned, with writes of a node that had
crashed. Before the fixes, 39 rejoins in 2,998 stories gave up a copy. Afterwards none did in 15,998, which had 13,213 rejoins and 2,181 turns.
It had no pools, so tallies were only read. The last of two nodes answers a waiting get once it has expelled the other, and a scenario now says so.

**Tests.** The two scenarios in which a get now waits both fail if it does not, and the model fails without its renamed safeguard.
`LastCopies` only lost an excuse, but it objects only to a loss, and only of a copy with equal sequence numbers. So the audit now
objects to any rejoin that gives up a copy with no merge between the two. `has_room` is sound. But its caller still excused every move
while any shard had no mirror, and that excuse has gone.

These were left to the next reviews, all found by reading.

- `lacks_room` is the size at which a shard went on alone. If it grows later, it can hold up moves to a node that it no longer fits.
- A node that wakes may send its own unconfirmed write again before it is heard to be back. That gives up its copy a moment before it would rejoin.
- An allocation that a third copy refuses in the last step of a move is undone by an entry that is in no tail. If a holder is paused just then,
  on full nodes, the two may rejoin with that segment in only one of them. The next review removed that entry.

### Dormant copies, afresh

This began with what the last review had left. It found no wrong answer, and no write that appeared after its rank was reported.
Each finding has a scenario in `tests/sim/holders_test.cpp`, and all are [fixed](dormant-copies.md).

| Finding | Seeds of 20 that failed |
|---|--:|
| The first write of a node that woke, new or repeated, gave up that node's own copy just before it would have rejoined. | 18 |
| After a merge, a lost acknowledgement made a copy pass for ahead. One was given up, though the other had all its writes. | 20 |
| A shard that had grown without a mirror kept moves from a node that it no longer fitted, for good. | 20 |

The entry that was in no tail had gone with the review of moves. By reading, an allocation can now be confirmed only if both holders have it.
One case of [two copies that are each ahead](dormant-copies.md#what-remains) still gives one up.

A throwaway test broke off repairs with atomics, puts and open accesses of paused or dead ranks. It then paused, cut and crashed the holders
as they turned, rejoined or took stores back. Its 12,000 stories passed. Without `doubt_merged_stores`, 28 of 600 failed. It had no pools and no
allocations, and no shard of more than one piece to take back. `model/dormant.pml` has one write and no merge, so it covers none of these fixes.

**Tests.** `AMergedCopyWithAStoreOfAnAccessIsNotTakenForEqual` fails on all seeds if the merged copy does not lead, and if it does not doubt its bytes.
But it polled for a state that can last only 2 ms, and missed it on one seed once the timing changed. It now looks at the event itself.
The audit had excused any copy that a rejoin gave up after a merge, and now excuses only a second turn. Its other changes are as strict as before.
`CopiesThatEachHaveAWriteOfTheirOwnAreNotRejoined` was wrong on 4 seeds: its cut ended too soon, so the put arrived after all, and it demanded the second
defect above. The cut now outlasts the pause. It fails on all seeds if a rejoiner strikes its whole tail.

This stays, found by reading. A merged copy that doubts its bytes goes on doubting them if the other node crashes and a new mirror is found at once.
It then serves nothing until that mirror is whole and has sent all those bytes back.

### The last changes to rejoins, gossip and mirrors

This found no wrong answer, no loss and no hang, and changed no code.

A throwaway test paused a holder on full nodes with writes under way, in half of its stories after a broken-off repair. It then paused or cut
either holder within 3 ms of the start of a rejoin or of a turn. Its 1,000 stories passed on 20 seeds each. They aimed 3,717 such faults,
89 of them at a turn, and struck 1,340 writes from tails. They had no pools. So 6,000 new seeds ran with pools, and passed too.
Those struck only 94 writes, 79 of them with a receipt, and were not aimed at rejoins.

Gossip without the store, and the choice of a mirror beside a silent node, were only read. A node announces only when it has learnt something, so
that ends. The new choice falls back on the old one, so it never leaves a shard with less protection.

These stay, all found by reading.

- A waking node gets its lease to rejoin once in an epoch. If it writes, is paused again and writes a lease later, its copy goes at once, with the usual warning.
  The node with the partial copy of a merge gets no such wait.
- A node that has the news of a move before its store is overdue passes it on only with its pings.
- If the new mirror that is chosen is vacating, its replacement may still be on a machine with a silent node. That costs a lease.

**Tests.** All five changes are as strict as they should be.

| Test | How we know |
|---|---|
| `CopiesThatEachHaveAWriteOfTheirOwnAreNotRejoined`, with its longer cut | It fails 20 seeds of 20 if a rejoiner strikes its whole tail. Its neighbour for different orders fails all 20 if the filter covers the sender's tail. |
| `AMergedCopyWithAStoreOfAnAccessIsNotTakenForEqual` | It fails all 20 if the merged copy does not lead, and all 20 if it does not doubt its bytes. |
| The audit's excuse for a second turn | By reading, it is narrower than before. It takes the turn as proof that a copy is ahead, which `ALostAcknowledgementBesideAMergeCostsNoCopy` checks instead. |
| `_gone_from` in the history check | By reading, it excuses only the unmirrored memory of a warned node whose ranks were told to end, and that memory goes with the machine anyway. `docs/clusters.md` spoke only of a machine that is taken away with ranks running. It now names the pause too, as the code has it. |
| The scenarios in eight processes | Together they run all 3,071 tests. The command fails if one of the eight exits with an error or aborts. |

### Moves that never stop for the store

This read the [handover](handover.md). It found one wrong answer, and two ways in which a move cost protection. Each finding has a scenario
in `tests/sim/moves_test.cpp`, and all are fixed. The first three scenarios propose the late or crossing event by hand.

| Finding | Fix | Seeds of 6 that failed |
|---|---|--:|
| **A stale get.** A new mirror said that its primary was silent, and that landed only after the two had swapped. The view took it for a failed handover. So the old primary went on without waiting out the lease that it had granted. | Such a complaint is void. | 3 |
| A mirror was replaced by a node that had been told to go since the proposal. If that node is leaving, it had no role and has exited. The old choice of the best two had covered this. | The move then only ends the invitation. | 6 |
| An invitation of the home crossed a swap. The new primary could not yet swap back, so it let the home replace its mirror, and both copies were on one machine. | No move begins before the last is recorded as over. The audit checks every move for this. | 6 |
| The primary dropped a segment that the third copy had refused, before the mirror knew. The mirror could then take over alone and confirm it, while the dormant copy lacked it. The scenario shows only that first state. | The segment stays until its rank drops it, as after any failed allocation. `LogUndo` has gone. | 6 |
| Gets began to need the third copy's lease before one had been granted, and waited if none came. | The lease comes first. | 6 |

One more was only read, and has no test. Requests that had waited for a repair's blocks could be served after the log's last entry, and
a write would then count twice on the old primary. A primary that hands over now does nothing but end its log, which also saved three conditions.

Nothing was found, by reading, in skipped views, in takeovers and failures during a swap, or in an agent that is ahead of its launcher.
The fuzzers now deliver rumours with whole events, unless those are in the victim's own name, and found nothing in 79,000 runs.
A rumour goes only to a node that is behind, and has at most eight events, so its cost grows with a node's partners and not with the job.
That was not measured at 256 nodes. After the fixes, a throwaway test drained nodes and allocated, some of the time on full nodes, and paused,
cut or crashed a shard's holders as it moved, or took the store from them. None of its 4,000 stories failed.

**Tests.** The audit's changes and that of `AThirdCopyKeepsNoStoreOfAnAccessThatTheOtherHolderLacks` are as strict as before. The fuzzer's was not.
The scenario of a refused allocation only ever refused a reserve, so nothing had tested the dropping of a segment. It no longer
demands that the copy which had room records the refusal.

These stayed, all found by reading. [The next review](#moves-afresh) took them up.

- **The remaining wait** is unavoidable while nobody has the store. If others have it, and it records the failure of the third copy's node
  before the move, then the move is void for good. The primary could go on, but agents pass on no news beyond the last move.
- A proposal cannot be taken back. If that node has crashed unreported while the proposal hung, the move still lands and gives up
  the old mirror. The shard then needs a repair, as after the crash of any mirror.
- If the primary or the mirror is drained, and the one that is not shares a machine with the home, a failed copy to the home is followed
  by a swap back. The next invitation is in a new epoch, and so has no back-off.
- If a rank dies before it drops a segment that one of three copies refused, the others keep it until its slot is used again.

### Moves, afresh

This read the handover again, with the last review's fixes. It found one wrong answer.

**A sealed segment changed.** A node failed, and its last write had reached the mirror but not the third copy. The primary then told the
mirror that this node's writes had ended, so the mirror answered sealed gets and showed that write. The move landed, the primary crashed,
and the third copy served without it. The write was not fenced, but one rank had read it and the next did not. Confirmations and the primary's
own gets all waited for the third copy. Only this mark did not, and now it does. The scenario failed under all six seeds, and the model has the rule too.

What the last review had left:

| Case | Outcome |
|---|---|
| A primary without the store waits for a third copy whose node is known to have failed | Fixed. Agents also pass on the end of an invitation. |
| No back-off on a way home that takes a swap and a swap back | Fixed. There were 67 to 74 tries in 16 leases, and the test now allows 6. |
| A hanging proposal lands on a node that has crashed | It stays. [Why](handover.md#what-remains-and-why). |
| Writes that waited for a repair, served after the log's end | The fix now has a test. Without it, 16 writes were applied during the handover. |
| Copies that differ by a refused segment, after its rank has died | Harmless in a new scenario of swaps, takeovers and merges, and by reading in rejoins. No rank has that segment, so nothing is written to it. Nobody defines a segment for a dead rank, so its slot is not used again. The room is lost, as it is whenever a rank dies in a failed allocation. |

**Tests.** The audit's check of machines only adds a demand. The fuzzer's victim drops a rumour with an event in its own name, which is the
rule that the log's events always had. So it never tries such a rumour, even a true one, and only the simulator does.
`AnAllocationThatOneOfThreeCopiesRefuses...` rightly no longer asks all three copies for the refusal. But it never checked that the allocation fails, and now does.

Nothing else was found by reading, in repeated and late events, skipped views, or the positions of rumours when the log changes its store.
After the fixes, a throwaway test drained nodes and sealed the segment, while it paused, cut or crashed the holders or took the store from
them. None of its 12,000 stories failed, nor did 40,000 simulator seeds.
One cost stays, found by reading. A get on a rank's own connection that still waits in
the primary at a handover may get no answer, and goes to the agent after 100 ms.

### Moves, a third time

This read what a holder shows or confirms on its own while a third copy may replace the mirror, and the last review's fixes.
It found no wrong answer, and one way in which a move cost service.

**In a large job, the news of a move took many leases.** Beyond the two holders it went one hop with each ping, and until a node had it,
its ranks could not reach the shard. All stories so far had at most eight nodes, where nobody is more than two hops away. Now a node that
has caught up by a rumour tells all its partners at once, if its store has confirmed nothing for half a lease.

The store tells one node of a swap, and stops. These are the leases until every node knows, in the simulator, with idle ranks:

| Nodes × ranks | Stories | With pings | Now |
|---|--:|--:|--:|
| 63 × 1 | 6 | 1.6 to 2.2 | 0.4 to 0.5 |
| 256 × 1 | 6 | 7.7 to 8.4 | 0.8 to 0.9 |
| 256 × 4 | 6 | 3.1 to 4.2 | 0.5 |
| 256 × 16 | 4 | 0.5 to 0.8 | 0.3 to 0.5 |

More ranks give a node more partners, and so Halcyon's shape was the least affected. The first row is now a test. The others need larger
tables in the simulator. Passing news on whatever the store does would be simpler, and was not built: rumours would then race a healthy
store through every large drain. As it is, no message is added while the store answers in time. None of this was run on real machines.

Nothing was found, by reading, in these:

- **What the primary shows.** Its gets, tallies and confirmations all go by how far its log is durable, and that waits for the third copy.
  Its gate is closed, so its ranks read nothing by themselves.
- **What the other holders show.** They answer only sealed gets, from afar or through the gate, and both go by the same mark. A mark that was
  sent before the primary began to wait for the third copy is safe too, since that copy catches up before the move is proposed.
- **The mark that now waits.** No report of a failure waits for a mark, but only for the lanes to have the view. Without the mark, a sealed
  get goes to the primary, and there it waits for a dead or slow third copy as every other get does. A mirror that takes over meanwhile
  holds its requests back until its repair ends, as it would after any lost mark.
- **A node without the store.** Rumours renew no membership of the job. A later sight of a failure only makes it wait longer.

### Pools

- **Threads hung when the counter was lost.** One got `FERRY_ERR_LOST` from `ferry_tasks_next` and left its loop, and another of its
  rank waited for it for ever. The simulator's program gives back after every error, which hid it. Now any error but a timeout
  takes the thread out of the pool (`Pool.NoThreadWaitsForOneThatWasToldOfALostCounter`).
- **`ferry_tasks_end` gave `FERRY_OK` though a part of an output was gone,** if it had gone before the pool began. An accumulate into
  that part did give `FERRY_ERR_LOST`. The end now always looks (`Pool.SaysWhenItsOutputWasLostBeforeItBegan`).
- **A test crashed its second node too early,** in 8 of some 400 runs on a crowded machine. `ReceiptsSurviveTheCrashOfBothTheirHoldersInTurn`
  asked one node whether the first crash was known, and another whether anything was at risk. With one witness, none of 890 failed.
- **Two checks had become less strict.** Merging had come back without the plant `merge_without_receipts`, which now falls at
  `--pools` seed 21. And a renaming had given the fuzzer's collectives the size of a task's tally, while its receipts had lost
  their check. Its cells stay below 64, so it does not try the 56 MiB table that a peer could ask for. `has_room` only counts
  what the heap now counts, the model keeps its assertions, and the other two plants went with their mechanisms.

Three shortfalls stayed. [The model](../docs/model.md#pools-of-tasks) states the first. The second was
[mended later](task-pools.md#room-for-tallies), and the next review mended the third.

| Shortfall | Why it stays |
|---|---|
| Tallies grow as threads times copies | A cell's next task need not write to the same shard, and time proves nothing about a paused rank. Only a message to every shard could, which is the sweep again |
| A node that fills up later keeps tallies beyond its limit | A rank has applied a local write before any lane could refuse it. The excess has the same bound |
| An unfinished run's inexact sum that comes back into range is not reported | A bit in the tally would not do: the lane does not compute a local write, nor a new mirror one to blocks that it lacks |

### Pools, afresh

- **The warning of a finished task died with its rank,** if that rank failed after its loop and before `ferry_tasks_end`. The warning was
  on record beside the counter, but only a survey reads that, and a meeting without failures takes none. Each meeting now spreads it.
- **An unfinished run's sum left its range and came back.** 1 + 2^54 − 2^54 gave 0, and the end said that the sums were complete.
  Each copy now [keeps a flag](task-pools.md#the-second-design). Both are in `tests/faults/pool_warnings.cpp`.
- **A thread that exited with a task** made its siblings wait for ever. It now gives the task back, and the simulator's threads exit so too.

| Change to a test | Verdict |
|---|---|
| `ReceiptsSurviveTheCrashOfBothTheirHoldersInTurn` | It was wrong: it could crash the second holder before the repair, which nothing promises to survive. Its audit is the same, so it is as strict. |
| `sim.pools` on 2,000 seeds, and not under ThreadSanitizer | Sound. The imitation had no threads, and ran none of `lib/tasks`. The margin is thin: `window_without_fence` fell at seed 1,154 after this review, and at 4,039 before. |
| `require_contained` skips jobs of one node | Sound. Such a job has no mirror, and no other node to spare. |
| No program need progress while a rank is stalled | It hides no hang, since all must finish once the stall ends. That others go on claiming meanwhile is left to the tests with real processes. |

**Why the simulator missed the old double count.** We found nothing that the rig cannot do, but a product of small odds, and did not
make it fail either. With a sweep after every 4 receipts, 173 sweeps passed over a task whose successor's claim had not returned, and in 141 that claim was
mirrored already: it takes some 10 µs. We then cut the link to the mirror at that very moment, which a fault could follow in only 6 of 21 cases.
We traced four. In two, every rank had left its loop, so the task was never run again. In one it was, and its sums were right, presumably
since a sweep visits only some shards. In the fourth it was never handed out again, so the claim had reached the mirror before the cut.
So large pools whose threads leave are largely wasted: their audit only demands that no sum is too high.

### Pools, a third time

**A merge brought back an inexact sum without its flag.** A rank's own sum left its range while its agent was paused, and the rank died.
The mirror took over, and crashed before its own new mirror had that block. The merge then took the block from the old copy, and counted
its receipts. But the log has no result for a write that a rank applies itself, and the receiver had no bytes to compute one from. So
the pool ended with `FERRY_ERR_RANKS_FAILED`. The old copy's last writes now carry its flag (`InexactPool.WarnsOfASumThatComesBackInAMerge`).
We did not send the flag by itself, since an old copy may have missed the end of the pool that set it.

Repairs and moves were sound: they bar the gate before they read the flag, and ranks make no sums of their own until the copy is whole.
`WarnsOfASumThatWasUnderWayWhenARepairBegan` passed from the start. Three things stay, all found by reading.

- A rank that dies between the last round of an inexact pool and its drop leaves the flag set. The next pool then warns needlessly, if it repeats a task.
- How a strided accumulate is cut depends on whether its local rows are dense. A repeat with another local stride may get `FERRY_ERR_TASK`.
- The simulator's pools still never leave the exact range, so only the tests with real processes guard the flag.

**Changed tests,** judged by reading.

| Change | Verdict |
|---|---|
| Simulated threads also exit without giving back | Stricter. The explicit give-back is still drawn |
| `Network::overtake` | Stricter. It keeps the order within a shard, as `FlowControl::admit` does |
| `default_lanes` | It follows a new rule, is as exact, and has one more case |
| `RanksThatOutnumberTheCoresNeverPoll` is deleted | Its rule is gone, and the new one has two tests. No test now bounds what crowded ranks spend on polling |
| The links' fuzzer asks another machine's peer for order only within a shard | Right, as flow control promises no more, and it now notices a request that sticks. But that check also caught duplicates, which it no longer would among that peer's unordered messages |

### Pools, a fourth time

- **A repeat could wait for its receipts for ever.** When its gets timed out, it abandoned them and asked every shard again. On a congested
  link the old ones, which are still retried, crowded out the new. At `--pools` seed 1,034,565, 106 were waiting for
  one shard after 3 s without a fault. Now the same gets are resumed (`Pool.ARepeatThatTimesOutDoesNotAskForItsReceiptsAgain`). The fix
  changes that seed's story, so its passing proves nothing. Our first fix made it pass too, by a wait that did not cover abandoned gets.
- **One pool's inexact sum warned the next,** if a rank had died between the last round and its drop, and the next pool repeated a task.
  The sums were right. Now the counter's host first makes the shards of failed ranks forget (`InexactPool.DoesNotWarnTheNextPool`).
- **A repeat with another local stride does get `FERRY_ERR_TASK`,** if the remote rows are adjacent and only one run's local rows are.
  The sums are then not claimed to be complete. Cutting both alike would cost dense rectangles their merging, so the model now says
  that local strides are part of a shape.
- **The simulator did not count a get of receipts as a read.** At `--pools` seed 1,024,050 a node crashed while another was cut off. A repeat
  then asked for a shard's receipts, which gave up its dormant copy, and a second crash lost the shard before it had a new mirror. The model
  states that for any read after a failure, and this one must show that a write is missing. `LastCopies` passed over it because it names no segment.

From seed 1,000,000 on, three pools in four have a task that takes a word out of the range and back. The end must then warn all
survivors, and no other pool may. Lower seeds draw what they drew before. We took out three of the warning's carriers in turn.

| Without | Falls at seed |
|---|--:|
| The flag in a gathered tally | 1,000,008 |
| The flag in a repair | 1,000,008 |
| The record beside the counter | 1,000,231 |

With all in place, 24,000 seeds lost no warning and gave none without cause. `window_without_fence` fell at seed 4,428, and after the last fix at 2,247.
The other seeds named above are from before that fix.

Some 13,000 seeds after it gave two failures. At 1,043,074 the new audit was too narrow: `FERRY_ERR_TASK` and then failed ranks outranked a warning
until the next pool's allocation, as `ferry.h` allows. It now excuses that after a pool that ended with an error. At 1,039,147
a lane that received many chunks of two repairs at once took 2.2 million units of work in one turn, where 2 million are allowed.
It [copied them byte by byte](mixed-loads.md#counting-work), which is mended.

A separate review then read three changes to tests.

| Change | Verdict |
|---|---|
| `LastCopies` counts a get of receipts as a read | Right: a primary withholds it like any get, and it counts only after an earlier failure. The change also covers the drop of receipts with which a pool begins on a failed rank's shard. That is a write, so it is right too. The model named neither, and now does |
| A late `FERRY_ERR_INEXACT` is excused after a pool that ended with an error | Justified by `ferry.h`, but **too wide.** It excused any number of warnings, from any call of any later pool, and so could hide the needless warning above. Now a rank's excuse ends with its first collective that gives neither an error nor failed ranks. Seed 1,043,074 and the 12,000 around it pass. The audit still does not demand that the late warning comes |
| The stories of lent replies say that the mirror's link is not full | Right: a mirror with a full link may refuse a get, and then nothing is lent. No assertion changed, and the set-up still fails unless a reply is lent. With the copy of a lent page taken out, both stories that write to it fail in 20 runs of 20 |

### Pools, a fifth time

No wrong sum, hang or ended agent was found. [Setting room aside](task-pools.md#room-for-tallies) had brought two needless refusals.
Each has a test that failed before its fix.

- **A pool was refused although a smaller one would have fitted.** Ranks say how much room their own nodes can give, so a full node whose
  ranks had failed had no say. Every later pool then failed too. A refused pool now tries again with a quarter of the cells, down to one
  for each rank (`Room.APoolMakesDoWithLessIfItsRoomIsRefused`). Letting ranks speak for such nodes would have missed a repair that takes
  the room between the offer and the allocation.
- **A rank of one thread got `FERRY_ERR_NO_MEMORY` for giving tasks back.** It keeps up to five in their cells, and a pool on full nodes may
  have two for each rank. Once it is refused a cell, it now runs them again at once
  (`Room.ARankOfOneThreadIsNeverRefusedForTheTasksThatItGaveBack`). Five cells for each rank would have refused more pools, and other
  ranks' threads could still have taken them. The price is that a task which such a rank keeps giving back uses up its three runs there.

The three tests that came with the room fail on the code from before it, each at the assertion that is its point.

A late `define` would clear a shard's tallies, but none can come: a live rank waits for its own, and a failed one is cut off before the
round that tells the next host to send another. `Room.TheHostDiesWhileItMakesRoomForAFailedRank` has that story, and passed from the start.
A late `drop` names an older segment, and does nothing. Rounds that are decided afresh after an earlier failure were only read.

The real jobs ran short pools one after another on 5 × 2, with give-backs, and checked every sum while ranks and a node were killed at random.
In 180 of them a full node had no ranks left, each rank had three threads, and an agent could be paused.

These stay.

- **A repair that would only just fit waits for the pool's end.** On three nodes of 4 MiB, with 76 KiB to spare after the repair, two shards stayed
  unprotected until then. `ferry status` said so, and the model now does.
- A node without ranks may give a pool more than a sixteenth of what it has left. By reading.
- Partial sums, and any allocation while a pool is open, find up to a sixteenth less room than before. By reading.
- A repair's images of tallies are not counted. They are as large as the tallies in use, and last until they are acknowledged. By reading.

### Warnings and leaving

Each has a test that failed before its fix. The first five were found by reading, and the last by the history check.

- **Machines that were warned together could never leave.** An announcement that reaches the old keeper after the move is sent on by
  both it and its author. If the old keeper's came last, the author seemed not to have followed the log, and all leavers waited for
  it, itself too. An announcement from before a later move is now ignored.
- **A launcher took over the log and exited,** if its node died while its offer was on the way. That one agent's crash ended the job.
  An open offer now keeps the launcher.
- **A keeper that came back empty could start a second log.** If it had crashed before it noted the move in the folder, `--rejoin` read the
  old store, met the move to its own machine, and went on from there. With `--port` the others would have called it, and had other
  events at the same places; the test stops short of that. A launcher now takes the log only on its own offer.
- **A move lost an event** that equalled an earlier one still under way, as in drain, undo, drain.
- **An observer signed for anybody.** It goes on calling machines that have left. Whoever listened at such a port could have it sign another
  launcher's nonce, and add an order to drain. A forged answer threw an exception, which ends a launcher that is looking for
  room. Now the signature covers the order and the address called, and answers are signed too.
- **`ferry_tasks_end` reported failed ranks when there were no new ones.** It compared counts of failures, and a node counts even if its ranks
  had all failed before, which is how a machine leaves.

**The history check** warns one or two machines, with a crash or a pause meanwhile, on full nodes, and in jobs that run their own etcd. With the
early expulsion taken out, its rule `leave` fails. In three more jobs we crashed the launcher that had taken over the log: no rule
about data was broken, and the other launchers exited with 1 after twice `FERRY_EXPEL`.

The rule first asked when a collective reported the ranks. That blamed ferry for a program that was busy between two, so it now asks `ferry status`.
At a load average over 100 on 32 cores, two jobs with timeouts of 1.5 leases broke `needless-timeout`. Seed 65 did so before its first
fault. In seed 64, a few calls timed out while two machines were being emptied; the load is the likely cause, but that is not proven.

**Changed tests.** `RanksThatIgnoreSigtermAreKilled` had come to send signals until the job ended, and now sends exactly two. The others
are as strict: each refusal that went is of something that now works and is tested.

**Left as it is,** and none reproduced but the first:

- A machine that is warned while another is paused may say that it cannot hand over its memory, and then do so.
- A launcher answers one observer at a time, so idle connections to its port can hold up `ferry status`. Mended later: it polls up to
  128 callers, drops the oldest for one more, and waits only for one that has signed. A thread for each would have had no such bound.
- The log's handshake does not name the address called, so a stranger at a dead keeper's port could pass it on to another launcher.
  Reproduced and mended later: both signatures cover the address that the server listens on. So no proxy can stand between the two,
  and the test that cuts connections at any byte has its relay sign anew.
- Saves: two expelled ranks and the present one might discard each other's saves. [A later review](#saves-short-writes-allocation-and-the-bindings) reproduced and mended that.
- A restore may take another thread's `FERRY_ERR_LOST` for its own, and fail. It gives no wrong data.

### The meeting, the log and leaving, afresh

No second log and no lost event was found. But a warning could cost a job its log. Each fix has a test, and its fault was reproduced first.

- **A member of etcd withdrew a vote that was needed.** It counted the members that stay by the view. That has a crashed machine until it is
  expelled, and knows nothing of a member that died alone. With two of five dead, a warned machine said that nobody needed it, and left
  two of four, so the job could not even end. Now it calls the members first. If fewer than three answer, three times, it announces that, and the log moves.
- **A leader handed over to a dead member,** again and again, and had not left after a minute. Its heir is now one that has just answered.
- **After a machine's second `--rejoin`, the keeper waited 10 s** at the end of the job, for the launcher of the first.
- **`--interface 0.0.0.0` was published as the machine's address,** so each would have called itself. It is refused now.

For the first there were other ways. etcd's own check of a removal only refuses it, so the log would still go with the machine.
Launchers could announce their member's death, but a crashed machine announces nothing. The price of calling is that members which are only slow,
for 1.5 s three times over, make the log move to one launcher without need.

By hand, these ended well: a job of the same name on fewer machines, after one that was killed while it ran and one killed while it met; machines
that left, rejoined and took over the log, twice; a warning as the keeper started; and two crashes before a warning. The signed address was only read: every
caller takes it from the server's own socket or from the keeper's offer, and host names are refused. So were outages of etcd during a meeting,
NFS, and the proof of the secret, whose replay needs the right to write in etcd.

These stay, all found by reading.

- A launcher that is killed while it waits for the others leaves its answer. If it alone is started again, the job is refused: two have that number.
- A keeper's slow note of a move could overwrite its successor's in the folder. No machine could then rejoin. It was [mended later](#saves-and-the-bindings-a-fourth-time).
- A crash just after the members have answered can still leave two of four.

| Changed test | Verdict |
|---|---|
| The teardown of the fault tests' rig | As strict. Its checks come first, and a folder that cannot be removed still ends the test |
| `ConnectionsCutAtAnyByteLoseNothing` | As strict. The handshake counts against the same budgets, so it is still cut anywhere, and both signatures are now checked |
| `ALauncherWhoseNodeDiesAfterItsOfferKeepsTheLog` | Stricter. The keeper must now end too, with 0 and leaving nothing |
| The excuse for `DISK` | Wider than its reason: any fault that might fail the reader was enough. Now the others must also have begun a save without it |
| The rule `leave` | Both gaps are closed. Each node's time counts from its agent's end, and a collective that all others have entered has the same limit, unless another fault holds it up |

Six jobs of the history check with 37 faults, four of them leavings, broke neither of those two rules. Three broke `needless-timeout` or `lock-timeout`, all in the same 26 s.
The load average was near 150 on 32 cores, a measurement had priority, and a get took 0.1 to 0.3 s on average. That is the likely cause, but it is not proven.

### Flow control and lent replies

- **A refused get waited for a silent holder.** A busy holder left it to the other, and was never asked again. If the other was
  silent, the get took about a lease. One that has refused now counts as not yet asked
  (`SealedGet.GoesBackToABusyHolderIfTheOtherIsSilent`).
- **One silent machine made an idle link count as full,** so that its node refused gets just when that hurt most. Data must now be
  waiting for two machines (`FlowControlTest.OneSilentMachineDoesNotMakeALinkFull`). Two silent ones still do it, at the cost of a round trip.
- **A grant could ride on the other connection,** as small replies do. If that ended and the granter did not notice, nothing would
  ask again, while probes passed. We reproduced the ride and not the hang. Grants are now written after replies have been moved
  (`Links.AGrantTakesTheConnectionOfItsWantAndRidesOnNoOther`).
- **Neither the fuzzer nor a fault test needed a grant.** The links' fuzzer now has a peer on another machine, and
  `Resets.FlowControlBetweenMachinesOutlastsThemAndAPauseAndACrash` has ten machines. With grants ignored, the first fails and the second hangs.
- **Loans were bounded for each mirror, and not for a lane.** Replacing a page took 0.6 to 6 ms on a crowded machine, and a lane of
  16 mirrors could have 1,024 to replace in one turn. In a job made for that, the first writes after an unsealing took 426 to 497 ms,
  against 6 to 17 without loans. A lane now has 256 (`LendingReplies.TheMirrorsOfALaneShareItsLoans`). The same job then took 211 to 430 ms,
  but the machine's load had risen, so the gain is not well measured. Nor is the cost to Halcyon, if there is any.

These stay, all found by reading.

- The receiver's budget and the allowances are each node's own, so what may be on its way to a machine grows with its nodes.
- A refusal counts as a quick answer, so a busy holder looks like a good first choice.
- A page that was cut out lives on while a socket has it, and nothing counts it. Nor are the kept checksums counted, which take 24 bytes for 16 KiB.
- Freeing a segment copies its lent pages back before it drops them.

### Flow control and lent replies, afresh

No wrong byte, leak, deadlock or broken order was found. Four ways to wait needlessly were; [flow-control](flow-control.md#what-a-second-review-found) has the figures.

| Finding | Outcome |
|---|---|
| A few slow senders kept a receiver's whole budget | Fixed: `SlowSendersWithMuchToSendLeaveGrantsToOthers` |
| Long confirmations waited behind replies | Fixed: `ConfirmationsPassRepliesHoweverMuchTheyList` |
| Equal turns starve a hot shard's log | Reproduced, and left |
| A shard over its quota is sent the same writes many times | Reproduced, and left |

These stay too, all found by reading.

- A get whose list of runs has 512 bytes is bulk, and waits behind writes.
- A reply below 12 KiB that rides on the other connection is refunded before it is acknowledged.
- A mirror recalls only its own stale loans. If one that is no longer read has all 256, the lane's others copy until it is written to.
- A reply that flow control holds back is copied, but still counts as a loan, and may cost a page's replacement.

### Saves, afresh

Each has a test that failed before its fix.

- **A rank's file of 2 GiB or more was confirmed, and could never be read.** Its size passed through an `int`. All of a rank's segments
  share that file, so four arrays of 512 MiB a rank were enough. No test or measurement had been that large. The files were right,
  so such saves can be read now.
- **Python could not load 2 GiB of state,** which 1.5 GiB of NumPy arrays make, since `ctypes.string_at` takes an `int` too. **Nor a record of 600
  fields:** NumPy writes such a header, and by default refuses to read it.
- **A reader was told that there is no save,** if a job replaced it after the reader had listed the folder. With `FERRY_SAVED_OPTIONAL` that
  is no error, so a program would begin from nothing. The search now goes upwards, and again if the listing has changed. It looks
  at every `save-N`, so the second kind of listing, of folders with a proof, has gone. The test then showed that the manifest can also vanish
  before it is read, and an open that is not collective now looks again.
- **`to_hdf5` replaced a file that had taken its name meanwhile.** An expelled rank that woke late would have done the same to a newer export, though
  only the first case was reproduced. The ranks now agree on one draft before it is renamed, as they do for Zarr.

By hand, an array of 4 GiB on one rank and 1.7 GiB of state came back right. The two fixes of the review below held, by reading.

These stay, all found by reading but the last.

- If the manifest does not fit on the disk, the parts stay until the next save, which must first make a folder.
- A save's folder that the user has just made is not synced in its parent. That matters only where a later sync does not cover it.
- A save goes ahead when its own barrier reports failed ranks, so it keeps whatever they had left half done. A program that has no pool must
  call a barrier first, and Python's `save` does not raise `RanksFailed`.
- A relative path is resolved at each read, so after `chdir` an open save gives `FERRY_ERR_DISK`.
- An export checks its name and then renames, so a file that appears just between the two is still replaced.
- Python loads a big-endian array in the machine's order, with the right values, and refuses to save a record whose fields are out of order.

### Saves and the bindings, a third time

A good save could be replaced by half-done work, and another could be unreadable. Each fix has a test that failed without it.

| Finding | Outcome |
|---|---|
| A save replaced the last one although its own barrier found failed ranks, and Python raised nothing | Fixed: `AreNotReplacedUntilTheProgramHasHeardOfFailedRanks`, and rules in the history check |
| So did one whose opening fence found a loss, which hides the failed ranks | Fixed: `AreNotReplacedWhenALossOutranksTheFailedRanks` |
| A stranger's `save-3` that cannot be searched made every later save unreadable | Fixed: `AreFoundAboveAFolderThatCannotBeSearched` |
| Only the folders that ferry had made were synced in their parents | Fixed: `SyncTheFoldersThatTheUserHasMadeForThem` |
| An export replaced a file that came between its check and its rename | Fixed with a hard link. On a file system without links the gap stays. Zarr's folder can replace only an empty one |
| Python cut a path at a null byte, and so replaced another folder's save | Fixed: it raises |

**Which status refuses a save.** We weighed three, and built the last.

- `FERRY_ERR_RANKS_FAILED` means "done" everywhere else, and must go on meaning that for a rank that fails in the middle of a save.
  Halcyon, the history check and Python's `collective` all pass over it, so each would have taken a refused save for a confirmed one.
- `FERRY_ERR_STATE` would need a barrier before the next try, since a refusal reports no failed ranks, and it looks like a mistake in the program.
- `FERRY_ERR_NOT_SAVED` is new. It reports the failed ranks, so the next call saves. The price is that a program of pools, which had
  no recovery code, needs a loop around its save, as in [slurm.md](../docs/slurm.md). The library cannot tell that no work is undone.

Three tests expected the old behaviour. Two now expect the refusal first, and `OfLostMemoryReportTheFailedRanksOnce` crashes its node
during the save. The test of `to_hdf5` now kills a rank after the link and another after the unlink, in place of one after the rename.

Nothing was found in `newest_save` and `remove_obsolete` under a concurrent save, by reading. Nor in 42 kinds of Fortran argument at `-O0` and
`-O2`, among them results of intrinsics, polymorphic arrays and remapped pointers: each was right, but for one that was refused. Nor in
46 NumPy expressions on a `ReadOnlyArray`, or in saves of 17 odd types and arithmetic on 10 of them. Nothing of 2 GiB was run again.

These stay.

- Python's other collectives on global arrays pass over failed ranks. If one comes between the half-done work and the save, the save goes
  ahead, so the program must look at `failed_ranks()`, as the guide says.
- `accumulate` and `allreduce` take all elements of a masked array, as `np.asarray` does.
- The sum of a global array of `timedelta64` raises `TypeError`.

### Saves and the bindings, a fourth time

This round began with what the last two had left. Each fault was reproduced first, and each fix has a test.

| Finding | Outcome |
|---|---|
| In Python, `a.sum()`, `zeros` or the end of a pool took the news of failed ranks, and the next save replaced a good one | Fixed: it raises `NotSaved`. `test_a_save_tells_of_failed_ranks_that_other_calls_passed_over` |
| `accumulate`, `accumulate_at` and `allreduce` added the elements that a mask hides | Fixed: they raise. An assignment still takes all elements, as NumPy's does |
| Halcyon could never resume if a rank of the saved job had failed before the allocation, and blamed `--seed` | Fixed: the save names those ranks. `ResumesThoughARankHadFailedBeforeItGotBlocks` |
| A stall of 5 s of etcd's majority, while one machine left, moved the log from five members to one launcher | Fixed: `TheLogStaysInAnEtcdThatStallsAsAWhole` |
| A keeper that was warned between its offer and the move could overwrite its successor's note | Fixed: `AKeepersSlowNoteOfAMoveDoesNotOverwriteItsSuccessors` |

**Who remembers a failure that was passed over.** We weighed three ways, and built the last.

- The library could refuse the first save after any failure. That needs nothing in Python, but refuses a C program that has been told.
- A call of `failed_ranks()` could count as having heard. But one rank may make it alone, and then the ranks would disagree.
- Python counts what its collectives pass over, and refuses one save of each group for it. Only collectives change the counts, so all
  members agree without a message. The price: a save without a loop around it now fails after any such failure, and not just after a late one.
  And a program that has looked at `failed_ranks()` is told again, so it must know whose work it has finished.

`save_through_crashes` had saved after an `array` that passed over a crash. It now expects the refusal first.

**The roll call** counts against the members only if some answer. A member answers only with a majority behind it, and any majority has one
that stays. So silence from all says nothing of any one. Calls are a second apart, since an election fails some of them at once.

**The note.** A successor now waits until the keeper has announced the move to it, which it does after its note. Noting before serving
would do too, but a folder that hangs would then stop the log.

Nothing was found in the saves of a group, or in Halcyon's loop around a save. Both have tests now. Survivors cannot differ on
`FERRY_ERR_NOT_SAVED`, by reading: it follows from one round's outcome, which is decided afresh only if no survivor has it. Fortran's
saves were only read. These stay.

- Two of five members that are silent for three calls, while the rest answer, still make the log move. Nothing tells them from dead ones.
- A resumed Halcyon that loses a rank before its allocation ends, and must be started again. The save stays.
- Halcyon's `--save` without `--resume` gives up the folder's earlier progress before it saves the new input.

### libarmci, the C interface and collectives

Each of the three was reproduced before its fix, and has a test.

- **A free that was refused took the segment's sizes with it.** Where sizes make more than 32 steps, the agent keeps their table, and it
  let go of it in the round of `ferry_free` even if that round was refused, as it is for a pool's output. The segment lived on, and every
  part seemed to have 0 bytes. Only a round that is not refused releases a table now, and an allocation that fails withdraws its own refusal.
- **Rows of a get that overlap in the caller's memory landed in any order,** though pieces "apply in order, and may overlap", and do so
  through shared memory. It showed in 394 of those 9,720 transfers, and in none since. Such a get now goes through the private copy that
  was there for overlaps with the remote bytes, and so is complete on return. The other choice was to forbid it, as MPI does. That would have
  saved 25 lines, and narrowed the third promise. A vector whose local pieces do not ascend is now sorted once; that cost was not measured.
- **`armci_msg_sel` of a NaN,** which is what `ga_select_elem` calls. A NaN has no order, so `MPI_MINLOC` was left to chance. Under Open MPI
  a sole contributor's record reached nobody in 3 cases of 4, and under MPICH the job hung. A NaN now wins, as it does in `ferry_allreduce`.

**Found by reading, and not changed.**

- If one rank calls `ferry_tasks_end` while another makes a different collective, both are refused, but the first has already closed its
  side of the pool, which can then never end. Mending that takes another round at the end of every pool. (It does not: see the next round.)
- An allocation that is refused for an argument leaves its table of sizes in the agent, if it has one.
- libarmci does not take negative strides. `armci.h` now says so.

**Nothing was found in these.** Puts and scaled real and complex accumulates with zero and overlapping strides, on three kinds of sums, both
kinds of memory and in phases, matched a private copy. The rest was only read: 32-bit arithmetic in libarmci, its slabs and handles, settings
that differ between machines (the lease comes from the log), and Halcyon's check. Global Arrays' `ga_merge_mirrored` takes a node's parts to be
adjacent, which ours are not, but only if it is built for `OPENIB`.

### libarmci, the C interface and collectives, again

A second review of the same parts, and of the first one's fixes. It found no wrong answer that was given as `FERRY_OK`, but one way to
damage a node's memory. Each row was reproduced first. All but the last have a test that fails without the fix.

| Finding | Outcome |
|---|---|
| With standard output or error closed, as by `program >&-`, the node's memory file or the agent's socket took that number. What the program printed then overwrote the start of the node's memory, and the job ended with `FERRY_ERR_EXPELLED`. Under `ferry run`, the ranks inherited the launcher's `signalfd` as their input | `ferry_init` and `ferry` first open `/dev/null` in such a place. `AProgramMayPrintToAStreamThatWasClosed`, `NoneOfItsDescriptorsTakesThePlaceOfAClosedStream` |
| A get that was still open at `ferry_free` gave its bytes within a node, but between nodes 78 of 800 gave `FERRY_ERR_BOUNDS`, against the third promise | A free waits for the caller's gets, as unsealing does. `GetsThatAreOpenWhenTheirSegmentIsFreedGiveItsBytes` |
| A pool could never end once its end had met another collective | It needed no further round: the pool is closed after its rounds instead of before them. `AnEndThatIsRefusedMayBeCalledAgain` |
| An allocation that was refused for an argument left a page in each agent, with 80 ranks | A refused round makes no table, just as it releases none. A first try withheld its values too, which `sim.mixed` caught. `EverySizeOfARefusedAllocationIsForgotten` |
| The new check for overlapping rows sorted every vector of `ga_gather`, which Global Arrays builds from a linked list, last element first | Pieces that descend are not sorted either |

The processor time of the caller, in nanoseconds for each piece of a get of 100,000 pieces of 8 bytes. Each is the best of 20, on a crowded
machine. The two rows of a pair are from different runs, so compare within a row:

| Local pieces | ascend | descend | are shuffled |
|---|---|---|---|
| Same node, before | 21 | 34 | 97 |
| Same node, after | 17 | 17 | 101 |
| Another node, before | 22 | 38 | 93 |
| Another node, after | 29 | 28 | 108 |

So a large shuffled vector still costs four to six times as much as an ordered one. Sending all such gets through the private copy would
spare the sort, but make them block. By reading, the check is sound, and no patch whose leading dimensions cover its rows, as those of Global
Arrays do, is taken for an overlapping one. Such gets do not block.

**Found by reading, and not changed.** A group's collective waits only until its members' nodes have cut a failed rank off, but
`ferry_rank_failed` then names failed ranks outside the group too. A late write of such a rank might still land on a third node. That was not
reproduced, and [a later review](#the-librarys-data-path-a-second-time) found that no member can see it.

**Nothing was found in these,** which were only read: the refusal that `Allocation::create` withdraws, libarmci's slabs, meetings and
handles, what `apps/bench` checks and how it counts, and Halcyon's stop by the clock. Sizes above 2 GiB were run once, on unmirrored memory: a vector put
of one piece, a scaled accumulate of two rows and a get in three dimensions, each of 4.06 GiB, were right in every word on both paths.

### Saves and the bindings, a fifth time

Each fault was reproduced first, and each fix has a test.

| Finding | Outcome |
|---|---|
| In Fortran, a pool without `stat` took the news of failed ranks, and the next save replaced a good one | Fixed: `Bindings.FortranSurvives` |
| Python raised `NotSaved` with no fence and no barrier, so a rank that went on to finish the work missed the others' writes | Fixed: `test_a_refused_save_is_a_barrier` |
| `survival.collective` on a group's segment counted for the whole job. Members then refused a save that the others had entered | Fixed: `test_all_ranks_are_refused_if_one_has_passed_over_a_failure` |
| A remote view times a `np.matrix` multiplied elements, and times a sparse matrix gave an array of matrices | Fixed: the operators act on the copy. `test_a_view_times_a_matrix_is_their_product` |

**Python's counts have gone.** Its two faults around `NotSaved` had one cause: each rank decided alone. We weighed three ways, and built the last.

- An exception could name its group, so that the right count rises. That mends only the second, and a group has no barrier.
- The library could refuse the first save after any failure. That still refuses a C program that has been told.
- `ferry_refuse_next_save` sets one flag, which the save's first round spreads. The ranks need not agree beforehand, and Python knows
  nothing of groups. Fortran uses it too. The price is one more call in `ferry.h`. A rank is now refused once, and not once in each of its groups.

The 19 kinds of operand included subclasses, objects, reversed, broadcast and misaligned views, and the other byte order. Each went through
eight operators on four kinds of array, seven ways to store, `allreduce` and saves, and was compared with NumPy.

Nothing was found in `OwnStore::retire`, the keeper's note or Halcyon's resume, which were only read. `save_through_crashes` is as strict
as before: it has one more assertion, and lost none. The one example of a save that runs with `--survive`, in slurm.md, has its loop. These stay.

- A list of masked arrays loses its masks in a sum, as it does in NumPy's `+=`.
- `sparse == a` is `False` for a remote view, a global array or a saved one. SciPy answers that without asking the other operand.
- A Fortran program of pools whose saves have no `stat` now stops at the first save after any failure, and not just after a late one.

### Saves and the bindings, a sixth time

Each fault was reproduced first, and each fix has a test.

| Finding | Outcome |
|---|---|
| In Python, `TaskError` outranked a failure, and the next save replaced a good one. A program whose ranks all `break` expects that error, so it learnt nothing | Fixed: `test_a_save_tells_of_failed_ranks_that_a_task_error_has_hidden` |
| A save that went ahead cleared a refusal that another thread had asked for while it waited | Fixed: only a refusal clears it. `DoNotForgetARefusalThatAnotherThreadAsksForMeanwhile` |
| `x[flag]` took a remote bool for the position 0 or 1, where NumPy takes a mask. So `x[flag] = 9` stored although the flag was false | Fixed: `test_a_flag_is_a_mask_and_no_position` |
| `x[0] = element` rounded a remote long double to a double | It raises: `test_a_long_double_is_not_rounded_on_the_way` |
| `bytes(view)` gave one byte for each integer | Fixed: `test_sequences_agree_with_numpy` |

The end of a pool could instead keep the failed ranks for the next collective, as it does behind an inexact sum. We did not build that:
it changes what C programs are told, and `ferry.h` says that a later status outranks an earlier one. The price is that Python also refuses
one save after a `TaskError` if the ranks had failed before the pool.

Nothing was found in these:

- **Groups.** If each rank is refused by its group's save, the whole job's next save goes ahead. We ran that. Every rank has then had
  an exception that says that ranks have failed, which is what the guide promises. If any rank has not, its flag refuses the save.
- **A rank that dies with its flag,** by reading. Its death is itself news, for each team that it was in.
- **The new operators of views,** against NumPy.

These stay. `bytearray(view)` has a byte for each integer, as for a list, since Python 3.11 gives a class no way to be a buffer.
A remote `int64` that is stored in a local long double is probably rounded by `float()` too, but we did not run that.
A list of masked arrays and `sparse == a` are as the fifth review left them.

### Saves and the bindings, a seventh time

Four reviews had each found one more call that took the news of failed ranks, so that the next save replaced a good one. The cause was
that a save asked only whether its own round had brought the news. **Now it asks whether the program has been told.** A rank remembers
the count of failures at the last collective that gave `FERRY_ERR_RANKS_FAILED` or `FERRY_ERR_NOT_SAVED`. A save is refused if any member
has failed since then. So it no longer matters which call took the news, and a new call cannot forget to pass it on.

| What takes the news | Before | Now |
|---|---|---|
| A collective that gives `FERRY_ERR_LOST` | **The next save went ahead** | Refused: `AreNotReplacedAfterALossHasHiddenFailedRanksInAnotherCall` |
| The end of a pool that gives `FERRY_ERR_TASK` | **It went ahead,** but for Python | Refused: `AreNotReplacedAfterAPoolHasHiddenFailedRanks` |
| The loop of a pool, with a save before the pool's end | **It went ahead** | Refused: the same test |
| The end with which Python's `tasks()` cleans up, if it gives either error | It went ahead, by reading | Refused by the same rule. Not run |
| A collective that runs out of memory between rounds | It went ahead, by reading | The same. Not run |
| A refused collective, or an inexact sum at the end of a pool | Kept for the next collective | As before |
| A group's collective | Each team hears for itself | As before |
| Python's `survival.collective` and pools, and Fortran's pools without `stat` | `ferry_refuse_next_save` | As before: the library has told the binding |
| A save whose opening fence finds a loss | `FERRY_ERR_LOST` stands for the refusal | As before, since `ferry.h` promises that the next call saves |
| A mutex that is taken over | It takes nothing from collectives | As before |

We did not build a flag that `Rounds::conclude` sets. The root of a round merges the news into the highest warning, so behind a loss no rank
sees it, and the loop of a pool never concludes. Python's special case for `TaskError` has gone, and with it the needless refusal
after ranks that had failed before the pool. The history check now allows the new refusal, once. It does not demand it, since a group's call
may have told every rank.

Each of these was reproduced, and now raises:

| Finding | Outcome |
|---|---|
| `x[0] = element` rounded a remote `int64` on its way into a long double | NumPy calls `float()`, which cannot know the target. So that refuses any integer that it would round. `test_a_large_integer_is_not_rounded_on_the_way` |
| `bytearray(view)` gave one byte for each integer | It tries `__index__` first, and goes on only after a `TypeError`. A row of wide integers raises `ValueError` there. `test_integers_are_not_taken_for_bytes` |
| A list of masked arrays lost its masks in a sum | Sequences are searched at any depth. By reading a `scale` lost its mask too, and is refused. `test_masked_elements_go_into_no_sum` |

Nothing was found in the sixth review's conversions. Views of 16 types went through four ways to store an element into 14 types, and six
other uses. Wherever both they and NumPy gave an answer, it was the same. `sparse == a` stays, since SciPy never asks the other operand.

### Saves and the bindings, an eighth time

Each of these was reproduced first, and contradicts `ferry.h`. Each needs memory that is lost.

| Finding | Outcome |
|---|---|
| A group's save that found a loss counted as telling of every failure, though none of its members had failed. If `FERRY_ERR_TASK` then hid a failure from the whole job, the job's save went ahead | The loss stands for a refusal only if one was due. `OfAGroupThatFindALossDoNotStandForTheRefusalOfOthers` |
| `ferry_flush` of a lost rank took an inexact sum and forgot it. That needs no unmirrored memory: the unlock of a lost mutex leaves the warning with that rank, wherever the sum is | It is kept for the next fence. `IsLeftToALaterFenceByAFlushOfALostRank` |
| If Python's `tasks()` raised `Lost`, the end with which it cleans up swallowed the inexact sum that the loss had outranked | It begins with a barrier, as `load()` does, so that earlier writes are reported before a pool exists. We did not measure that round. `LossBeforeAPool` |

By reading, ranks cannot disagree about a refusal: each one's doubt is or-ed in the opening round, and all decide by its outcome.
Nor can a program be refused for ever, since every refusal brings each member's count up to date. Nothing was found in the barrier after
an atomic, or in the places where the bindings swallow failed ranks.

These stay:

- A save's own `FERRY_ERR_LOST` stands for its refusal, as `ferry.h` says. The guide seemed to promise a refusal after it, and now warns.
- A group's `FERRY_ERR_RANKS_FAILED`, or its refusal, tells its members of every failure, since `ferry_rank_failed` then names them all.
- After a save that gave `FERRY_ERR_LOST`, a pending `ferry_refuse_next_save` still refuses the next. That errs on the safe side.
- If another thread's writes meet both a loss and an inexact sum while `tasks()` begins, the warning can still be swallowed. Not run.
- `float()` refuses a large remote integer even where rounding would do no harm, and `np.moveaxis` refuses a remote row of axes. Both raise.
  Of 22 uses of a remote row of integers, mostly as a shape, an index or axes, none gave a wrong value.

### Saves, short writes, allocation and the bindings

Both losses need two first ranks that are expelled in turn during one save and wake later, and a third attempt that does not finish.
`SavesOfSleepers` has both, with real processes.

- **A late discard took a save.** One rank found attempt 2 unfinished, and slept. Its owner woke and committed it, so the present rank
  kept it and discarded save 1. Then the sleeper discarded 2, and none was left. Now only a rank that has seen a higher save may discard a saved one.
- **A number came round again.** One rank chose number 2, and slept. Another used it, and slept before its commit, and a third discarded it.
  The first then made the folder anew, and the second committed it, empty. It hid save 1, which the next attempt would have discarded.
  Now a folder gets its proof only if it is the highest once it has been made.
- **Fortran moved nothing and gave `FERRY_OK`,** in a blocking call on an array of assumed size such as `a(0:*)`. With `a(-3:*)` it
  took three elements. These are refused now, and the empty `a(5:2)` no longer is. [The details](fortran-sections.md).
- **Not mended:** a request for `q(2:3)`, where `q` is an associate name for `atoms%charge`, goes to the wrong address. It is the fault of
  gfortran 12 that was known for pointers, and the module's first page now names both. It was [mended later](fortran-sections.md).
- **Python took a `np.matrix` or a masked array for a plain one.** `a * matrix` multiplied elements, and a mask was dropped. Both raise now.
  Not mended: `np.add.at(a[0], ...)` changes only the copy, since NumPy 1.24 ignores there that it is read-only.
  Later, `a[index]` became a subclass that refuses. A plain ndarray cannot, so `np.asarray(a)` still does not. The subclass also needs its own
  operators, or `a[...] * matrix` would multiply elements: Python lets the right operand go first only if it derives from the left one's type.

Nothing was found in these:

- **Short writes.** Three threads a rank made 11 million calls on one node and on two: puts, fills, and scaled, strided and overlapping sums,
  on both kinds of memory, and each get matched a private copy bit for bit. Deferred writes, seals, phases, pools and deaths were only read.
- **Allocation.** Jobs of one and two nodes filled their memory under seven values of `ulimit -v`, from 200 MiB on, and ended well. The
  limit of real memory was only read: pages that are being taken count twice, so a node may refuse up to 4 MiB for each core too early.
- **The change of holder,** by reading. A get asks at most three times, and never has two requests open at one node.
- **`scripts/nwchem`** ran from an empty folder. Its build took 19.5 minutes with 8 jobs on a crowded machine, and 50 processor-minutes.
  On 4 nodes of 2 ranks, all five inputs were right to 4e-11 hartree on ferry, also through 1,682 to 26,619 resets each.

### Flow control and the start of a job

**One silent machine stopped a lane's replies to all others,** for a quarter of a lease at a time. It took its half of the replies'
budget, and then requests cut that budget to a quarter. Its own granted writes were enough for that. In the tests' model a healthy
reader got none of ten replies in 20 ms. Replies now give way only so far that no machine has more than half of theirs.
That changes nothing while replies are spread over many machines, but it was not run on real ones. We did not raise the quarter, which
was measured, nor let every machine have one reply, which would give up the bound. Two machines that fall silent together can still do it.

Dialling at the start and the wait for a slot had no tests. `LinksAtTheStart`, `ASlotThatIsBeingTaken` and
`SendsOneSumHomeForABlockThatIsHotFromTheStart` now cover a port that refuses, a peer that hangs up, and a taker that pauses or dies.

Nothing else was found, by reading. A failed dial resets only what is under way, and begins no trial. The launcher's check of descriptors
already counted every pair of nodes. No move depends on a choice of mirror coming out the same twice. Pages that are taken ahead keep
their bytes, lie in backed ranges, and were earmarked. These costs stay:

- A lane's turn may take 16 MiB of pages for each repair that reaches it. Sixteen such steps took 58 and 1,276 ms on one core of a crowded
  machine, and 124 and 133 ms on sixteen. A lane counts as stuck only after seven leases.
- A taker that gets no memory for its slot leaves it taken, so the other ranks of its node each wait once in that phase.
- While one thread of a rank takes a slot, its other threads send their sums home.
- Nobody dials a node that rejoins until there is something to send.

The changed tests:

| Test | Verdict |
|---|---|
| `IncludeThePartsOfFailedRanks...`, `AreSafeFromARankThatWakes...`, the crashes in `to_hdf5`, and the rule `leave` | As strict as before, or stricter |
| `OfLostMemoryReportTheFailedRanksOnce` | No test saved memory that was lost before the call any more. `OfMemoryThatWasLostBeforeTheCallReplaceNothing` does |
| `save_through_crashes` | It no longer had Python's save go ahead through a failure. Now a rank also dies within the save |
| The rule `save` | It no longer asked a save that finds failed ranks to complete the survivors' puts. It does again |
| The excuse for `FERRY_ERR_DISK` | Stricter than before, but it accepted a later save that was refused, and so had replaced nothing. No longer |

With these rules, six jobs of the history check had 16 faults in saves and 64 refusals in 1.2 million calls, and no violation.

### The library's data path, afresh

**A get could pass a flushed put,** against the first promise. Two ranks of a node each put a word, flushed, and got the other's, and
both got the old value. A write in shared memory ends with plain stores, which wait in the processor while later loads go ahead, and a
flush with nothing to do had no barrier. The bug is older than the flush without a lock: `d9f0e9b` showed it 9 times in 4 million rounds,
and today's code up to 94 times in 2 million.

Our first 43 million rounds showed nothing. They built each address just before its call, and copying it then waits for all earlier
stores, which acts as a barrier. `AGetDoesNotPassAFlushedPut` makes its addresses in advance. It failed 8 runs of 8, with 1 to 23 bad
rounds in a million, and needs at least two cores to fail.

Every flush now begins with a barrier. A put and a flush take 43, 48 and 77 ns for 8 bytes, 1 KiB and 4 KiB, where they took 39, 41 and 71
(the best of four runs on a crowded machine). Marking the stripes before the writer's own barrier would cost nothing, but a rank that
had slept through a change of mirror would then leave them unsettled. We did not build that.

A vector get whose buffers overlapped let the earlier piece win, through the cache. Another review found and fixed that at the same time.

Nothing was found in these:

- **`Placement::check`.** `NoLogBreaksTheirInvariants` tries every event about a shard, and every restart, on each placement that four
  nodes can reach. It vacates no node. The other new assertions were only read.
- **Packed copies, waits that ignore later ops, and resumed atomics,** by reading.
- **An atomic's old value.** libarmci, the programs, Python and Fortran all wait for the request. `ferry.h` now says that a flush does not
  store it.
- **The pacing of large writes,** by reading. Its first form let writes to a stopped target slow those to others, and no longer does.
- **The load that `Resets` and `Damage` now share** is the same line for line, with their 12 and 8 rounds.

### The library's data path, a second time

Both faults were reproduced first, and both are older than the changes under review.

**A get could pass an atomic,** against the third promise. Two threads each swapped a word and got the other's, and both got the old
value. It is the flush's fault again: on a shard without a log, an atomic is plain stores under a stripe's lock. Through the agent, or with a
mirror, it is visible once it has given its old value, and `ARMCI_Rmw` is used without a fence. It now ends with a barrier, whose cost we
did not measure. Without that, `AGetDoesNotPassAnAtomicThatHasGivenItsOldValue` failed only 3 runs of 6 on a crowded machine, with 1 to 3
bad rounds in a million. Twice the watching threads made that 5 of 8, so we left them out.

**An inexact sum could be forgotten.** The fence that `ferry_unlock` begins with took the warning, and a lost mutex then outranked it.
Keeping it for the next fence was not enough: `WriteErrors` held only each shard's worst status, so the failed swap hid it again. That now
holds each status that a shard has met.

**A group's collective may name failed ranks outside the group.** By reading, that keeps the promise. Their late writes may indeed still
land on a third node. But every request says how many failures its node has seen, and a lane that has seen fewer does not serve it
([why](failover.md)). So a member's first look at that memory already follows the last such write. Taking over a mutex rests on the same
rule. A rank that dies alone is reported only after its agent has delivered its writes. Ranks outside the group have not been told, and are
promised nothing yet. `docs/model.md` now says what `ferry_rank_failed` gives.

Nothing was found in these, which were only read:

- **Other paths without a lock.** Fences, unlocks and libarmci's fences and barriers all pass through the flush's barrier, whatever its
  flag of open requests says. Waits and the end of an access promise no visibility, and the cache holds only sealed bytes.
- **Inexact sums on the short path,** and the pacing of large writes. No lane changes an action between counting it and finishing it.
- **The limit on replies.** Several silent machines with equal shares can still stop all replies until their charges are written off, after a
  quarter of a lease. That costs only time.
- **A free that waits for gets,** also from Python; **a pool that stays open during its end;** refused rounds and their tables.
- **Closed standard streams.** One that a program closes after `ferry_init` is not filled again.

Not changed then: if a rank's mirrored memory is lost while its node lives, `ferry_flush` of that rank gives `FERRY_ERR_LOST` in place of a
warning about its unmirrored memory, and forgets the warning. [A later review](#saves-and-the-bindings-an-eighth-time) fixed that.

## The proof that a node has gone, a paused agent, locks and Halcyon's check (`a403c81a..a0cb41b6`)

No wrong answer and no loss was found, and no test that is less strict than before.

| Change | Tried | Result |
|---|---|---|
| A takeover without a lease after a restart (`3dbdcacb`) | 300,000 random logs of late joins, exits, expulsions, claims, swaps and takeovers, beside a record of which agent led each orphaned shard | The lease could be skipped in 3.5 million states, 738,031 of them beside a live successor, and always on that very agent's proof. Without the comparison to `last_failed`, 30,430 were wrong |
| The same | Three real jobs with an old rank stopped, through four restarts of its agent | The mirror waited throughout. After a second restart it waits for the lease even once that rank has gone, as before |
| A new agent's first call (`59dbb080`) | Read | It is read only once its agent is live. A call from an agent before the last stays open, unread, at one descriptor for each node |
| A paused agent (`4a24a775`) | Read | The error is still returned only after the mark is kept. The agent's loop calls `Conductor::poll` in every state, and the heartbeat is its first line |
| Locks (`c7b7a5f8`) | Read | The rest counts within the timeout, and the word is as it was |
| Python's new arrays (`0a60c4ce`) | 24 jobs in which a rank died just before or after an allocation, among 40 rounds of new, dropped and freed arrays | Right sums, and the same arrays on all survivors |
| Halcyon's check (`3ca6d450`) | 41 jobs with one to four slow ranks of six. Most had a death before or in the sharing, or one changed element, and 20 were resumed with uneven parts | Each changed element was found, and all other jobs were verified. Newcomers were only read |

**Two deadlines have given way.** `ferry.h` now makes an exception for a pause of the rank's own agent, where the rank used to end in time, and the job with it.
And behind a rank that locks again, a lock can give up a second later than `ferry.h` says. Both are known issues.

**By chance.** A rank cannot tell a starved agent from a paused one. If a cut-off rank's agent gets no core for a second of its one try, the rank stays 10 s longer.
In `check.machines` that would break `deadline`, if the cut also met a watched pool. It has not been seen.

The new tests of real processes passed 9 to 100 times each beside other load. Those of locks and takeovers also passed under both sanitizers, and two of Halcyon's under ThreadSanitizer.
