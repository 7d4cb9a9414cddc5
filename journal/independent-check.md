# The independent check

**The problem.** Tests written beside the code share its blind spots. So `check/` was written from `ferry.h` and the
documents alone, most of it before the library existed. `check/PROMISES.md` says what it covers and what it does not.

## Choices

- **Cells with one writer, not a search for a linearisation.** ferry promises less than linearisability (atomicity per
  element, completion at a flush), and a search would not finish on half a million calls. With one writer for each cell,
  every rule is a comparison of a version with a floor.
- **Telescoping identities.** A table of contributions, or a count with a checksum beside it, cannot be judged when a get
  sees half of a write. Accumulate v adds word(v) - word(v - 1), so each word alone proves that it received 1 to v once
  each, and puts and accumulates share one checker. All writers add to the same range, so their writes can merge.
- **One `write` for each line of the record,** before and after each call. It survives SIGKILL, at the price of a paced
  load: a few thousand calls a second in a job. This check finds faults in recovery, not races that need full speed.
- **Resets by borrowing the socket** (`pidfd_getfd`, then `connect` to `AF_UNSPEC`). `ss -K` needs root, and nftables
  needs a namespace; this works in both modes.
- **Short settings:** a lease of 0.5 or 1 s, a timeout of 0.75 to 6 s, and 12 s to expel. Calls then really time out, and
  a job gets through a dozen faults in about a minute. Only the runs on 8 virtual machines used the defaults.
- **`LOST` needs a reason:** two crashes, with no new mirror between them and none overdue. `check/EXCUSES.md` has the details.

## Results

These ran on one machine of 32 cores that other work kept at a load of 50 to 150, and at times far more. A restart counts as a fault, about one in
ten. "Machines" are network namespaces with three etcd members; "local" is one launcher.

| Library | Mode, seeds | Faults | Calls | Result |
|---|---|---|---|---|
| as first built | machines, 100-119 | 244 | 3.3 million | clean; no overlapping faults yet |
| as first built | machines, 200-207 and 500-519 | 430 | 4.0 million | clean |
| as first built | local, 400-419 | 227 | 2.2 million | **3 jobs with violations** |
| db79fb5 | machines, 600-624 | 302 | 3.7 million | **1 job with violations** |
| 4a73a13 | local, 410-414, resets only | 75 | 0.9 million | clean |
| 4a73a13 | local, 400-419 | 248 | 2.4 million | clean |
| 4a73a13 | machines, 600-624 | 308 | 3.7 million | clean |
| f64ea81 | machines, 700-717 | 221 | 2.7 million | clean |

**The one bug found.** In all four jobs an agent died of SIGSEGV while its connections were being reset, which
`needless-failure` reported. A socket was closed without being taken out of its poller. While the nemesis held a second
reference to it, it stayed there and fired a freed handler. So the way of resetting provoked it; any second reference,
such as a forked child's, would do the same. 4a73a13 fixes it, and the check was not changed. With resets only, two of three
jobs had crashed within two faults; after the fix five jobs ran 15 each.

**Planted bugs** (`scripts/check plants`; seed 300 as first built, and seeds 1 and 2 at 4a73a13). Each was caught at the
first attempt, by wrong data and not only by a hang, without any change to the load.

| Bug | Rules that caught it |
|---|---|
| `no_duplicate_filter` | `exactly-once`, `ticket`, `swap` |
| `flush_without_mirror` | `flushed`, `ticket`, `swap` |
| `no_direct_lease_check` | `flushed`, `order`, `taken-back` |
| `repair_without_filter` | `exactly-once`, `flushed`, `order`, `own-writes`, `swap` |

**Records from elsewhere.** As a rehearsal, one clean job's records were stripped of the list of faults and of the six
failed ranks' files, and one node's clock was moved by 40 ms. `judge --skew-ms 50` found nothing, and without the option it
found 2,740 violations.

## 8 virtual machines

One job at dca51aa, of 260 s, with the default lease, timeout and time to expel. Each machine had 4 cores and 3 ranks, and
machines 0 to 2 each an etcd member. The clocks' measured offsets spanned 17 ms, and it was judged with `--skew-ms 25`
and the list of faults.

| Fault, in order | Outcome |
|---|---|
| Machine 3 paused for 10 s | no rank failed |
| Machine 1, with its etcd member, cut off both ways for 12 s | no rank failed |
| All that machine 4 sent lost for 10 s | no rank failed |
| All that was sent to machine 2, with its etcd member, lost for 10 s | no rank failed |
| Machine 6 paused for 40 s | its 3 ranks were expelled, and were told so on waking |
| Machine 1, by then etcd's leader, destroyed | its 3 ranks were reported; their records end about 13 s earlier |

The other 18 ranks finished, with no shard at risk. In 2,592,382 calls no data was wrong, and only unmirrored memory had
a reason to be lost. **The run was not clean:** the checker reported three violations.

- **`deadline`, twice; since fixed (see below).** Two fences that began just after the machine was destroyed timed out after 13.2 and 13.3 s,
  where the rule allows 10 + 3. Four that began 2 s later ended at about the same moment; every other flush, read and atomic that
  timed out in this fault took 10 s. Probably the failover, a lease and an election after the crash, counts as progress and restarts
  the fence's clock. The header's "without progress" may allow that, and promise 5 does not mention it. The rule is unchanged.
- **`mutex`, once; the checker was wrong.** It ordered two holders by starts 0.14 ms apart, on clocks 11 ms apart. On one
  clock the first had left 7 ms before the second came, and they found 810 and 811. The rule now asks that neither order be
  possible, and compares with the holder that leaves last; without skew it is no weaker. The same 7,635 sections then pass.

## Checked again, at 21d718c

The documents were read again, and the check was extended to what they had come to claim: accumulate-only phases with
faults aimed at them, groups, a mutex that is kept too long, direct and relayed gets, large sealed gets, buffers from
`ferry_buffer_alloc`, and a job that is down to one node. `order` now spans a target's mirrored and unmirrored memory. One
excuse was added, for the new load alone: a lock on the kept mutex may time out without a fault. Each run below was made
once, at a load of up to about 100.

| Mode, seeds | Faults | Restarts among them | Calls | Result |
|---|---|---|---|---|
| machines, 1000-1031 | 418 | 53 | 5.3 million | clean |
| local, 2000-2015 | 199 | 31 | 2.0 million | clean |
| local, 3000-3019, beginning with six faults aimed at phases | 163 | 39 | 2.3 million | clean |
| 8 virtual machines | 6 | 0 | 3.0 million | clean |

**What the first three reached.** Of 3,151 phases, a crash struck 54 in the middle and 63 after every rank had called the
end; a pause or a cut struck 67 and 52. There were 2,950 group allocations, 420,000 sealed gets, and 2,913 locks that gave
up on the kept mutex. 21 jobs ended on one node. A probe of `requests_served` showed that with `FERRY_PHASE_NODES=2` a
node's third accumulate to a block no longer reaches its target. The new rules are tested on hand-made histories only: no
bug was planted for them, and the four plants were not run again.

**The virtual machines** had the same shape, default settings and six faults as before, with the same outcomes; the
destroyed machine was again etcd's leader. Their clocks' offsets spanned up to 29 ms this time, and the 25 ms of the first
run was kept. All 96 fences that timed out did so within 10.12 s. Eleven of them began within half a second of a pause or a cut, as
the two slow ones had after the crash; none that timed out began in the first 2.8 s after the crash itself. Apart from
locks, which wait while a mutex changes hands, the slowest timeout was one atomic's, at 11.1 s. Judging took 2 minutes
on 12 processes, since the rules, and the cells of each target, are now judged in parallel.

## Checked a third time, at 2f9f073

The load gained gets of sealed 64 KiB blocks that are collected after the unsealing, and bursts of small two-way traffic.
The faults gained blocking only TCP or only UDP, resetting or cutting one of a pair's two connections, and an ending in
which the last two nodes lose touch. The new rules are `sealed`, `needless-failover`, and more of `unprotected`. The
implementation was read only afterwards, to diagnose the violations below. The machine's load was up to about 40.

| Library | Mode, seeds | Faults | Calls | Result |
|---|---|---|---|---|
| 45921e2 | machines, 4000-4003 and 4100-4109 | 174 | 3.3 million | clean |
| 58d0db0 | both short runs; machines, 4400-4431 | 115 | 2.2 million | **`deadline`, in 2 jobs** |
| d17664e | local, 6000-6013 | 199 | 2.5 million | clean |
| d17664e | machines, 5000-5035 | 503 | 8.6 million | **`status`, in 1 job** |
| 2f9f073 | local, 8000-8013 | 185 | 2.1 million | clean |
| 2f9f073 | machines, 7000-7039 | 546 | 7.3 million | **`carry-on`, in 1 job;** the rule was wrong |
| 2f9f073 | machines, 9000-9041 | 592 | 9.0 million | clean |
| 2f9f073 | 8 virtual machines | 6 | 2.4 million | clean |

No run showed wrong data. The three jobs that found bugs were run once more after their fixes, and were clean.

- **An accumulate in a phase outlasted its timeout** (4409, and the short run): 6 s, where the timeout was 2 s. The
  caller's node was cut off, and the call waited a whole timeout for a partial sum's slot, once for each hot block that it
  touched. In the regression test that took 34 timeouts. Since d17664e the first ends the call, and the rank looks for no
  more slots in that phase.
- **A false `FERRY_ERR_INEXACT`** (5007). Just after its agent woke, a rank added to its node's copy of a shard that had
  been taken over. The sum was applied again to the real copy, and was right there, but the warning came from the deposed
  one. Probably that held the bytes of lent buffers that had been reused; a merely stale copy is enough to reproduce it.
  Since 2f9f073 such a warning counts only if the write became durable in that copy. The price is a saved result for each
  direct exact sum, as for an atomic; it was not measured.
- **`carry-on` asked for the impossible** (7016). A shard's primary crashed, and its mirror was paused 0.45 s later, before
  it had taken over. The rule took a crash to be over at once, and so the pause for a lone fault. Since 7e11e48 it excuses a
  target after a crash until the repairs have ended or a write to it is confirmed as mirrored, which is the evidence that
  `needless-loss` asks for. In that record this covers only the crashed node's two shards, and the record then passes.

**Does the check see what it should?** All four planted bugs were caught by wrong data, in three jobs each, at 58d0db0
(seed 4300) and at 2f9f073 (seed 4500). `sealed` caught the library of 32a5577, whose unsealing did not wait, 109 times in
three jobs. Counters in the firewall showed that ordinary cuts drop datagrams too. In a build that counted calls of
functions, two jobs moved replies to the other connection 11,208 times, and made 6,673 direct gets. They withdrew none, so
the load now abandons some late gets. `needless-failover` and the new part of `unprotected` have failed only on hand-made
histories.

**The virtual machines** had the same shape, settings and six faults as before, with the same outcomes. The destroyed one
was machine 0, etcd's leader. The clocks' offsets spanned 20 ms. Blocking one protocol or one connection was not tried there.

## Checked under the narrower `carry-on`, at 86507f0

By a separate review, which had no part in writing ferry or the check. The library is that of 2f9f073. Each set of seeds ran once.

| Mode, seeds | Faults | Calls | Result |
|---|---|---|---|
| machines, 11000-11041 | 569 | 9.9 million | clean |
| local, 12000-12013 | 192 | 2.6 million | clean |
| The last record of the 8 virtual machines, judged again with `--skew-ms 25` | 6 | 2.4 million | clean |
| The record of 7016, judged again | 12 | 0.3 million | clean; only rank 6's memory is excused |

The new runs had 72 lone pauses or cuts that were long enough for `carry-on`, and never needed the exemption.

**86507f0 is at least as strict as 7e11e48:** it keeps each of that commit's conditions and adds three. It excuses a pause
or a cut that follows a crash before the repair is known to have ended, when operations may wait. It is still wider than the
model in two ways. The record does not say where mirrors are, so the silent node is assumed to hold the only copy. And any
recent fault, even a reset, renews the time allowed for the repair of an old crash. Both matter only for memory that has
served no get since the crashed node's leases ended, and has had no write confirmed as mirrored since the crash.

## Checked at 6414a48

By a separate review, which had no part in writing ferry or the check. No rule changed, and each run was made once.

| Mode, seeds | Faults | Calls | Result |
|---|---|---|---|
| machines, 13000-13041 | 599 | 8.9 million | clean |
| 8 virtual machines, judged with `--skew-ms 25` | 6 | 2.9 million | clean |

The virtual machines had the same shape, settings and six faults as before. The destroyed one was machine 0, etcd's leader;
its record ends a few seconds before it did. It and machine 6, which was paused for 40 s, were expelled, and the other 18
ranks finished. The clocks' offsets spanned 19 ms. The local mode was not run again.

**The fix is right.** A message that is empty or too short leaked its descriptors before, and leaks none now; a whole
message, an empty queue and a closed socket behave as they did. Each case was tried on both versions. A message that is too
long is still accepted, cut to size, because `MSG_TRUNC` is not looked at. That leaks nothing, and the sender is the rank's
own agent.

Two more small fixes followed, to the inspector (e69027a) and the launcher (acbe30f). With both, at ac27a55, seeds
14000-14041 on emulated machines were clean: 561 faults and 8.7 million calls.

## Checked at acbe30f

By another separate review, which had no part in writing ferry or the check. No rule changed.

| Mode, seeds | Faults | Calls | Result |
|---|---|---|---|
| machines, 14000-14041 | 561 | 8.9 million | clean |
| 8 virtual machines, judged with `--skew-ms 25` | 6 | 2.6 million | clean |

The first row has the same seeds and code as the run at ac27a55 above. The two overlapped in time, and neither was a retry:
they are one set of faults with two timings. The virtual machines ran once, with the same shape, settings and six faults as
before. Machine 1, etcd's leader, was destroyed, and its record ends some seconds before it did. It and machine 6 were
expelled, and the other 18 ranks finished. The clocks' offsets spanned just under 25 ms. The local mode was not run again.

**Both fixes are right,** by reading; the check does not aim at either. The launcher's `access` does not search `PATH`, and
need not, since `find_program` has resolved every path. Where `vfork` is only `fork`, other failures of `exec` still show
only as status 127. The inspector knows a stripe's holder by rank, not by thread, so it now also hides a thread that really
waits for another thread of its own rank. That affects only the display, and a stopped rank's stripes are still listed.

## What the check had missed, at 220ad1f

An attack from outside found a dozen defects that about 4,500 random faults had not. Each lay where no fault went, or where
the checker excused the result. The check was then extended in a separate review, which did not read the implementation.

**The excuses** are now all in `check/EXCUSES.md`, and these were narrowed:

- `LOST` passed after any two crashes, however far apart, if no repair had ended between them. So a repair that never
  ended excused the loss that it caused. A repair is now *due*, and a crash after that is a single one, unless the job had
  no room and had warned. Two crashes of one node, and a silence that expelled nobody, no longer count as two.
- `carry-on` asked for one get in the last 3 s of a silence, however long. It now asks for one as soon as the lease is
  over too, for a confirmed write, and for both when only two nodes are left. Its exemption after a crash is no longer
  renewed by later faults, and `ferry status` must put the only copy on the silent node.
- A call that never returned had no deadline if its rank was killed later. Any fault excused any timeout near it. An
  expelled node's reads of its own memory were hardly judged. One rank that died in a lock excused every silent takeover.

**The new faults** were run against the library of 220ad1f, one job each, beside other work at a load of 10 to 90.

| Fault | Mode, seed | Rules that caught it |
|---|---|---|
| A pause and then a crash, with little memory | local, 1 | `needless-loss`, `unprotected` |
| Large packets lost: for a while; for good | machines, 4; 2 | `carry-on`; and `progress` |
| No descriptors | local, 2 | `carry-on` |
| A stuck lane: for a while; for good | local, 4; 3 | `carry-on`; and `progress` |
| A rank stopped inside a write: woken late; never | local, 1; 4 | `carry-on` |
| The same, with two crashes 8.5 s apart | local, 3 | `repair`, `needless-loss` |
| A wrapped rank outlives its node's process group | local, 4 | `flushed`, `order` |
| Bytes changed in transit | machines, 2 | `exactly-once`, `phase`, `same-bits` and eight more |
| Strided writes and an open access, across a pause | local, 1 | `exactly-once` |
| A full link; two crashes in a phase | machines, 3; local, 5 | none, and none should |

Three of them caught nothing at first, because the load hid the bug:

- **Strided writes.** Probably other large writes were ahead of them in the socket, or took their buffers. The rest of the
  load now keeps quiet during that pause.
- **The wrapped rank.** The lease was skipped, but within 50 ms another thread made a call that needed the agent, and the
  rank learnt that it was expelled. One rank now does nothing but read, and the wrappers are killed before the agent.
- **No descriptors.** With all its connections reset, the node was only one that datagrams still reach, and was expelled.
  Now only the connections that carry data are reset.

So a busy client is not always the harder test.

**With the fixes,** as they landed. Each set of seeds ran once, at a load of 30 to 140.

| Library | Mode, seeds | Faults | Calls | Result |
|---|---|---|---|---|
| d094de2 | machines, 20000-20002 | 46 | 1.1 million | clean |
| 26edc1c | local, 1, 4 and 6, with little memory | 16 | 0.4 million | **`unprotected`, in 1 job** |
| 9136474 | local, 21000-21007; machines, 22003-22008 | 205 | 4.0 million | clean |
| 98a5410 | machines, 23000-23004 | 61 | 1.4 million | clean |
| 90b9502 | machines, 24000-24007; local, 25001-25008 | 209 | 3.5 million | clean |
| 22ed304 | machines, 26003-26006 | 55 | 1.2 million | clean |
| c4faffe | local, 28003-28004; machines, 27004, 29000 and 29003 | 61 | 1.3 million | clean |

Half-failures were drawn from 98a5410 on, and little memory from 9136474 on. Each fault that caught a defect ran by name after the fix,
and was clean. That is few faults for each kind, and none ran on virtual machines.

**The violation** (seed 4): `ferry_unlock` gave `FERRY_OK` although its fence covered a write to a shard without a mirror.
Within 0.7 s all 38 fences warned, and 14 of 59 unlocks did not, since another thread's flush had taken the warning.
22ed304 fixes it; the rule is unchanged, and that job was then clean.

The first version of the fault that cuts one node off from the view store healed after 2 s, because it took the job's
going on for the expulsion, and then waited in vain (seed 27006). It now keeps the cut for as long as the model says,
and the same seed is clean.

## Pools, repairs in the background, drains and saves, at 69fe2b4

A separate review extended the check from the documents, without reading the implementation. The load gained pools of tasks,
saves, fills, more kinds of exact sums, a reader of sealed memory, and in one job of three 48 MiB more data on each rank. The
faults gained drains, and second faults in a repair, a return, a drain, a pool and a save. `check/PROMISES.md` has the rules.

**What is excused now, and was not before:**

- `FERRY_ERR_LOST` after two crashes, although a write was confirmed between them. The model gave that up for repairs in the
  background. Only the end of the repair now rules the loss out; with `FERRY_REPAIR=wait` the old rule stands.
- No service while a node is silent just after a crash, although a get or a write succeeded between the two. The same holds.
- A flush that misses the loss of unmirrored memory, if a `ferry_tasks_next` overlapped it and that pool did not end well.
- For the new calls alone: `FERRY_ERR_TASK` with a reason, a `ferry_tasks_next` that waits like a collective, and
  `FERRY_ERR_NO_MEMORY` from a pool's beginning where a phase's may give it.

A loss is no longer excused if one of the two crashed nodes had been drained, if the whole copy was on a third node, or if a
rank that knew of the first crash had found no shard at risk.

All runs had four cores, mostly for four to six jobs at once, on a machine at a load of 35 to 95. Each set of seeds ran once.
A restart, a drain and its undoing each count as a fault.

| Library | Mode, seeds | Faults | Calls | Result |
|---|---|---|---|---|
| fd35445, with the check as it was | both short runs; machines, 31000-31003 | 96 | 2.8 million | clean |
| 7cda62e | machines, 32001-32006; local, 33001-33004 | 134 | 2.6 million | clean |
| before 0ca5071 | local, the short run | 30 | 1.2 million | **`sealed-prompt`, in 1 job;** the new rule was wrong |
| 0ca5071 | machines, 34000-34009 | 140 | 3.4 million | clean |
| up to 69fe2b4 | local, 2, 9 (three times) and 35002, with faults in repairs only | 67 | 0.7 million | clean |
| 69fe2b4 | local, 37000-37004 | 67 | 1.4 million | **`repair`, in 1 job** |
| 69fe2b4 | machines, 36000-36011 | 161 | 3.8 million | **`sealed-prompt` and `status`, in 1 job** |
| b87d696 | both short runs | 46 | 2.4 million | clean |

No run showed wrong data, a needless loss or a needless failure.

- **A sealed get waited for the lease** (36005). It took 754 ms and ended with the failover, while four other ranks got the same
  shard's bytes within 2 ms. Its rank had writes stuck toward the silent node, and its next put blocked until the same
  instant. So probably it had used up its share of ops or buffers for that target. The model makes no such exception.
- **A repair was overdue** (37000): 13 s for shards of 73 MB, with six jobs on the four cores. It never stopped advancing,
  `ferry status` itself took half a second, and the same faults took 1 to 4 s a few minutes later. We take it for load. The
  rule is unchanged, and allows no more time for more data.
- **A pool did not fit** (36005): memory was 95% full, which left 2.5 MiB on each node. We blamed the load, and took the pools out
  of such jobs. That was a mistake: see the next section.
- **The first `sealed-prompt` asked too much.** It blamed two gets that began after the failover, when agents that had no
  core took 0.4 s over any get. The model allows three times what a holder usually takes. Before it first landed, the rule was
  confined to the first lease of a silence, in a job whose sealed gets had been quick.

**Planted bugs.** Each was built in by hand and given one or two local jobs of aimed faults. `scripts/check plants` has those
that were caught, but was not itself run.

| Bug | Caught by |
|---|---|
| `no_duplicate_filter`, `flush_without_mirror`, `no_direct_lease_check`, `repair_without_filter` | as before |
| `repair_without_receipts` | `task-once` |
| `merge_without_receipts` | `task-once`, once tasks added several terms at once |
| `takeover_without_merge`, `merge_overwrites_newer_bytes`, `stale_bytes_kept` | `flushed`, and others |
| `write_before_copy` | `order`, once the crash came later in the repair |
| `join_without_tail`, `merge_without_tail` | `flushed`; `task-once`. Both only once the bulk's writer no longer waited for gets |
| `move_without_draining` | `ticket`, in the second job |
| `reuse_lent_buffer`, `receipts_before_their_sum` | **not caught,** in two jobs and in one |
| `forget_running_tasks`, `serve_past_a_failure`, and the three of sealed gets | not tried |

`write_before_copy` and `merge_without_tail` showed only a few times, so their seeds also ran without the bug, and were clean.

## After the last fixes, at 8ee2975

A third reviewer repeated the check, and went through what it had come to excuse. Two jobs ran at a time, on four cores each,
on a machine at a load of 20 to 50 when we looked. Every run is listed.

| Library | Mode, seeds | Faults | Calls | Result |
|---|---|---|---|---|
| d7f15df | machines, 36005-36008; local, 38000-38003 | 118 | 2.0 million | clean |
| 8e15ed2 | both short runs; machines, 36005, 39000 and 39001; local, 38004-38008 | 135 | 4.5 million | clean |
| 90d9c94 | machines, 36005 and 39002-39007; local, 38009-38018 | 234 | 4.2 million | clean |
| 984ea31 | the local short run; machines, 36005-36008 and 39008; local, 38021 and 38027 | 101 | 2.7 million | clean |
| 8ee2975 | machines, 36005; local, 38019. Neither slows a link, which is what that commit is about | 28 | 0.4 million | clean |

In seed 36005, where a sealed get had waited for 754 ms, the slowest of about 600 such gets took 176, 151 and 276 ms at 8e15ed2,
90d9c94 and 984ea31.

**A change to the load had hidden a bug.** The pool of seed 36005 did fit: its counter takes 48 KiB. What did not were the
optional partial sums of its first output. That refusal was meant to be ignored, but it stuck, and failed the second output's
round. So `ferry_tasks_begin` said that nothing was done, and left the first output in a phase. The 2 MiB in the error's text
gave it away, and we read the implementation to confirm it. 984ea31 fixes it, and `Room.APoolWithTwoOutputsBeginsWithoutPartialSums`
fails without that. From that row on, jobs that are 95% full run pools again.

**Five excuses were wider than the model.** Each is narrower from 8e15ed2's row on, and has a history that passed before.

- Any three failed ranks excused `FERRY_ERR_TASK`, so one crash could. A failed rank now counts only for the task that it held,
  unless it was inside a claim.
- Nothing compared the loop's last answer with the end's: a claim could give that error in a pool that ended well, and -1 in one
  that did not.
- A pool that ended with that error excused a loss that no call had reported.
- One slow sealed get excused any wait by the others. It now allows three times as long, and half a second.
- A node that had lost only the view store could be expelled at any time. The model's time is now demanded: in seed 39000
  it was 39.5 s, and the ranks were reported after 40.4 s.

The other excuses follow from the model. `sealed-prompt` still judges only the first lease of a silence, and an expulsion that
comes too early in a long silence still passes.

## The third round

A separate review, which had written none of ferry, read the documents again and extended the check. It read the implementation only
to diagnose violations, and to see whether the check reaches flow control.

**New in the check.** A full job fences and then only reads, while a node is paused and another crashes. Ranks are killed in a direct
access, and `open-access` demands that their stores are undone. Saves have two segments and a state, and are read from disk too. Some
tasks make hundreds of accumulates, threads exit with a task, and a launcher that has left must give 143.

**Three excuses were wider than the model.** A rank that failed later could see any outcome of a collective; now two nodes must have
crashed in it. A long silence excused an expulsion at any time. And sealed memory could be read for ever after its loss, where a cache
explains that only until the unsealing.

**The check's jobs had not reached grants.** In a build that counted them, a job of the usual size had 8,742 messages held back and no
grant. One of ten machines had 971, but only 3 once the allowance had been raised. One of 16 machines had 386, and that is now the
size of one job in nine.

**The rule `mixed` is sound.** It only adds calls and demands, and gives its gets the same time as the other gets. It caught 7 of the
planted bugs below. But it claimed every verb and shape, and had no fills or vectors; now it has. Only a strip's writer reads it.

Four jobs ran at a time, or three beside a planted bug, at a load of 20 to 180. Each seed ran once. All but five jobs ran on emulated
machines. A restart, a drain and its undoing each count as a fault. The check grew during the first series.

| Series | Library | Seeds | Faults | Calls | Jobs with violations |
|---|---|---|--:|--:|---|
| First | Nine commits, from "Test that a small write within a node overtakes no earlier one" to "Leave TCP's congestion control alone within a machine, where cubic cost a crowded job more CPU" | 3001-3141 | 2,714 | 57.0 million | **5** of 141 |
| Last | "Give each lane the whole allowance and budgets, since an eighth of them held back large puts on fast links" | 3142-3174, with 9018 in place of one | 642 | 13.7 million | **1** of 33 |
| Once more, briefly | "Tell a rank that it was expelled while a failed restore cleaned up", with faults aimed at a save and a phase first | 3175-3178 | 40 | 1.3 million | 0 of 4 |

No run showed wrong data, a needless loss or a needless failure. No rule was loosened.

- **Failed ranks were reported twice** (`failed-set`, 3032). A save gave `FERRY_ERR_LOST` and showed two failed ranks, and the next
  collective gave `FERRY_ERR_RANKS_FAILED` with nobody new. The warning had been kept as it is for a refused call. Fixed, with
  `Saves.OfLostMemoryReportTheFailedRanksOnce`.
- **Sealed gets waited for a lease** (`sealed-prompt`, 3082). A shard was going home when its old primary was paused. A third copy
  did not know which failures it was good for until its own mirror had answered, so it refused them. The simulator reproduced that in
  6 of 20 stories. Fixed, with `SealedGet.WaitsForNoLeaseIfTheMirrorFallsSilentAsTheShardComesHome`.
- **An expelled rank was told of a loss instead** (`agreement`, 3139), which only the narrower rule could see. A restore had failed, and
  the rank's node was paused and expelled in the round that frees the segment. `restore` in `lib/api/saves.cpp` dropped that round's status,
  so the rank got `FERRY_ERR_LOST` and an old set of failed ranks. Its next call gave `FERRY_ERR_EXPELLED`. A stop placed there by hand
  reproduces it. It was fixed after the last series, and has no lasting test. A refused allocation still drops a status in the same way.
- **`shed` asks for more than `observing.md`** (3163, in the last series). The slowed node had just been restarted, and was the primary of
  nothing for the whole fault, so it had no mirrors that could lag. The job went on at a steady pace. The rule is unchanged.
- **`deadline` asks for more than the model** (3025 and 3121). An atomic on unmirrored memory behind a stuck lane took 9.7 and 9.6 s,
  with a timeout of 6 s. The records show that it first waited for its rank's writes to that target's mirrored memory, which a failover
  completed after 5.0 and 3.6 s. That is progress, and the rest took 4.8 and 6.1 s. The rule is unchanged, so it can raise this alarm again.

**The faults of the first series:** 415 pause_node, 388 restart, 144 reset_connections, 91 pause_agent, 80 kill_rank, 77 warn_machines,
72 still_pause, 68 pause_in_turn, 65 kill_node, 64 drain, 60 pause_in_phase, 60 leave, 55 crash_other_holder, 55 undo_drain,
51 crash_in_still_pause, 46 isolate_machine, 46 kill_in_phase, 43 reset_one_of_two, 39 pause_under_open_access, 39 cut_one_way,
37 cut_one_of_two, 34 crash_in_pool, 27 leave_two_nodes, 26 moves_under_task, 25 kill_in_access, 23 cut_from_peers, 23 pause_rank,
22 pause_in_pool, 22 block_tcp, 21 crash_after_tight_pause, 20 lose_etcd_member, 19 pause_in_repair, 19 crash_in_leaving,
18 damage_bytes, 18 crash_in_repair, 17 pause_in_return, 17 pause_at_unseal, 17 lose_large_packets, 16 cut_one_link, 16 block_udp,
15 stick_lane, 15 pause_only_copy, 14 pause_ranks_across_failover, 13 kill_during_pause, 13 pause_in_leaving, 11 kill_machine,
11 hush_rank, 11 kill_process_group, 11 pause_in_save, 10 lose_etcd, 10 wake_holder_late, 10 split_in_halves, 10 fill_link,
10 take_away, 9 never_wake_holder, 9 crash_in_undo, 9 crash_around_holder, 8 crash_once_safe, 8 crash_last_but_one, 8 crash_in_return,
8 crash_in_save, 8 kill_agent, 7 cut_from_some, 7 kill_during_cut, 7 crash_after_warning, 7 expel_last_but_one, 6 crash_drained,
6 crash_after_access, 6 crash_in_drain, 5 part_last_two, 5 exhaust_descriptors, 4 crash_after_drained, 4 pause_after_access,
3 expel_by_pause, 3 pause_in_drain, 3 kill_without_etcd, 3 pause_machine, 3 hush_ranks, 2 pause_in_undo, 2 expel_by_sticking_lane,
2 expel_by_exhausting_descriptors, 2 expel_by_losing_large_packets, 1 expel_by_cut.

**Of the last:** 86 restart, 79 pause_node, 29 reset_connections, 27 drain, 25 pause_agent, 24 warn_machines, 20 pause_in_turn,
19 leave, 19 still_pause, 18 undo_drain, 18 kill_rank, 17 leave_two_nodes, 16 isolate_machine, 14 crash_in_still_pause,
10 pause_in_phase, 10 crash_other_holder, 10 damage_bytes, 9 kill_in_phase, 7 cut_one_of_two, 7 kill_in_access, 7 reset_one_of_two,
7 lose_large_packets, 6 moves_under_task, 6 kill_node, 6 crash_in_leaving, 6 pause_under_open_access, 6 pause_in_leaving,
5 cut_one_way, 5 crash_once_safe, 5 cut_one_link, 5 crash_in_pool, 5 cut_from_some, 5 kill_during_cut, 4 crash_in_undo,
4 pause_at_unseal, 4 cut_from_peers, 4 lose_etcd_member, 4 pause_in_repair, 4 crash_in_save, 4 crash_in_repair, 4 wake_holder_late,
4 block_udp, 4 pause_ranks_across_failover, 3 block_tcp, 3 pause_only_copy, 3 pause_in_drain, 3 kill_during_pause, 3 pause_in_undo,
3 pause_in_save, 3 take_away, 3 crash_after_access, 3 fill_link, 2 crash_in_return, 2 crash_after_tight_pause, 2 crash_in_drain,
2 pause_in_pool, 2 crash_last_but_one, 2 pause_rank, 2 hush_rank, 2 kill_process_group, 2 expel_by_cut, 2 never_wake_holder,
2 stick_lane, 2 crash_after_warning, 2 exhaust_descriptors, 2 kill_agent, 1 pause_machine, 1 split_in_halves, 1 pause_in_return,
1 kill_machine, 1 lose_etcd, 1 kill_without_etcd, 1 pause_after_access, 1 crash_drained, 1 crash_after_drained.

**Planted bugs,** in one job each, at "Let the fuzzer of ranks' own connections expect the repayments that now arrive there".

| Bug | Caught by |
|---|---|
| `no_duplicate_filter`, `repair_without_filter`, `write_before_copy`, `join_without_tail`, `merge_without_tail`, `merge_overwrites_newer_bytes`, `stale_bytes_kept` | `exactly-once`, `mixed`, and mostly others |
| `flush_without_mirror`, `no_direct_lease_check`, `takeover_without_merge` | `flushed`, and mostly others |
| `repair_without_receipts` | `task-once` |
| `move_without_draining` | only a hang (`progress`), and no wrong data |
| `window_without_fence`, `write_into_lent_page`, `claim_without_mirror` | **not caught;** `scripts/check plants` leaves them to the simulator |

Two of the new parts were tried on wrong code as well. The library from before this round lost memory in the full job that only reads
(`needless-loss`), and one that never undoes a dead rank's stores broke `open-access` after two of three deaths.

**Once more on the final code,** run by an author of it: 259 faults from seeds 64 and 5000 on, and 6.5 million calls, with no wrong data.
One job broke `shed` (seed 5011): a node that had just been denied file descriptors was called slow, and gave up its shards, though no link had
been touched. Probably its speed test could open no connections. That was mended later. The simulator did not show it when we reset all of the
node's connections, since an inquiry needs the conductor's. Resetting only the lanes', or none, it did, in 15 of 30 timings on a link 2.5 times
slower than the rest, and in none of 30 on equal links. A test now counts for nothing if the agent was ailing during it, and none of the 60 sheds.
The seed itself was not run again: it does not fix the timing.

## The fourth round

A separate review, which had written none of ferry, read the documents again and extended the check. It read the implementation to
diagnose violations, and to see whether a loss clears the refusal of a save.

**New in the check.** The view store is lost, by all or by one or two machines, within half a second of a drain, its undoing or a
return. The rule `outage` then demands that no rank's gets or flushes of any target stand still for 3 s; `carry-on` had asked only that
somebody is served. In full jobs a rank dies around a pause, or the paused node's ranks write until they stop, and then the other holder
crashes. Pauses are aimed at pools in full jobs, and a rank is stopped at a phase's start. One save in eight is refused by a rank, and a
save must be refused after another status has hidden failed ranks.

Nine to thirteen jobs ran at a time, at a load of 60 to 200. Each seed ran once, with about 20 faults, and no job was ended early. A restart,
a drain and its undoing each count as a fault. All but 13 jobs ran on emulated machines. Before these, 14 trial jobs with 169 faults were clean.

| Library | Seeds | Faults | Calls | Jobs with violations |
|---|---|--:|--:|---|
| c57a687 | 30001-30023 | 450 | 14.2 million | **4** of 23 |
| aa56f5f | 30024-30088 | 1,417 | 31.0 million | **4** of 65 |
| dfc8a21 | 30089-30120 | 688 | 16.9 million | **1** of 32 |
| cc8a951, the final code | 30121-30168 | 1,037 | 25.3 million | **2** of 48 |

No run showed wrong data or a loss of mirrored memory without a reason. Nothing in `src/` was changed for these violations, and one rule was.

- **A new mirror without the store stops service** (`carry-on`, 30037 and 30070). This is a defect, and it is not fixed. Of the last two nodes one
  came back from a pause, and lost the store at once. The other had been serving everything unprotected. It made that node its mirror, and
  then served nothing for the 4.6 s of the outage, since a shard waits until its new mirror's `joined` is in the log. I first took it for news
  that gossip fails to carry, but the mirror must write to the store, and not only read it. A primary could give up a mirror that does not
  join; that would not help if the whole store fails then. The model now states the limit. The rule is unchanged.
- **An emptied machine was expelled in a pause** (`needless-loss` of unmirrored memory, 30014). The rule was wrong. The machine had been
  warned, held no mirrored memory, and was paused for 1.75 leases; `clusters.md` gives it one. The rule now counts that from 0.8 leases into such a
  pause, for unmirrored memory only, and the same record passes. Whoever ran the check made that change, so it needs a review by somebody else.
- **The machine was overloaded** (30001, 30004 and 30007: `needless-timeout`, and in the last two `lock-timeout` and `progress`). Thirteen jobs
  started at once beside a sanitized test run, at a load of 200. These three, all with bulk data and one lane, had calls of several seconds before any
  fault, and two did not finish their second round in 57 s. The `needless-failure` in 30007 came as the check ended the job. As a diagnosis, that shape was
  started again without faults at a load near 100, and finished in 10 s. No later job did this. The cause is inferred, and not proved.
- **A crash, and then a pause of the only copy** (`carry-on`, 30117 and 30139, 0.44 and 0.08 s apart). The model lets that memory wait, and the rule
  means to. But it looks for the only copy in the `mirror` that `ferry status` gives for an orphaned shard, and that is always null. One more target
  in 30139 was blamed though its gets succeeded: the two ranks left were stuck on the others, and issued none for 4 s. The rule is unchanged.
- **A returning node fetched one whole part** (`return`, 30133, 67 MB). One of its ranks had a write access open in that part throughout,
  which probably kept the old copy from being reused. The model had not named that exception, and now does. The rule is unchanged.
- **`deadline` asks for more than the model** (30087), as in the third round. An atomic on unmirrored memory waited 4.2 s for a failover of that
  target's mirrored memory, and then 6.1 s for its timeout of 6 s.
- **A node on a link of 30 Mbit/s did not shed** within 28 s (`shed`, 30027). It had been restarted and had no ranks, but served three shards. The
  record does not show whether its lanes were busy, or its lag too small, which `observing.md` would excuse. This is not explained.

**The faults:** 495 restart, 447 pause_node, 184 reset_connections, 142 warn_machines, 135 drain, 127 kill_rank, 117 undo_drain, 103
pause_agent, 101 leave, 83 leave_two_nodes, 74 kill_node, 70 pause_in_turn, 67 reset_one_of_two, 65 pause_in_phase, 62 still_pause, 57
isolate_machine, 57 crash_other_holder, 56 pause_in_doubt, 52 pause_in_pool, 38 kill_in_phase, 38 crash_in_pool, 36
crash_in_still_pause, 35 cut_one_way, 32 outage_in_return, 32 pause_under_open_access, 31 pause_in_repair, 31 pause_in_leaving, 31
moves_under_task, 31 damage_bytes, 31 outage_in_drain, 29 cut_one_of_two, 28 stop_at_phase_start, 28 cut_from_peers, 28 take_away, 27
crash_in_doubt, 27 wake_holder_late, 23 pause_rank, 23 crash_in_repair, 22 outage_in_undo, 21 block_tcp, 20 split_in_halves, 19
pause_ranks_across_failover, 18 crash_after_tight_pause, 18 pause_at_unseal, 18 kill_in_access, 17 crash_in_leaving, 16
pause_only_copy, 15 hush_rank, 15 kill_process_group, 13 crash_last_but_one, 13 crash_after_warning, 13 lose_etcd, 13 cut_one_link, 13
block_udp, 13 pause_in_drain, 12 lose_large_packets, 11 kill_agent, 11 crash_in_save, 11 crash_drained, 10 lose_etcd_member, 10
exhaust_descriptors, 9 kill_during_pause, 9 stick_lane, 9 kill_machine, 9 crash_in_undo, 9 crash_after_drained, 8 never_wake_holder, 8
pause_in_outage, 8 crash_once_safe, 8 pause_in_return, 8 cut_from_some, 8 kill_during_cut, 7 pause_in_undo, 7 kill_without_etcd, 7
pause_in_save, 6 crash_in_outage, 6 fill_link, 6 crash_in_return, 6 pause_machine, 6 expel_last_but_one, 5 crash_in_drain, 4
crash_after_access, 4 expel_by_blocking_tcp, 4 hush_ranks, 3 expel_by_pause, 3 expel_by_exhausting_descriptors, 3 pause_after_access, 2
part_last_two, 2 crash_around_holder, 2 expel_by_losing_large_packets, 1 expel_in_save.

**Planted bugs,** all 22, at a73c336. They were built into one library and chosen by an environment variable, in a copy of the tree. Each had one job
of 12 aimed or drawn faults, and some that were missed then had more.

| Bug | Caught by |
|---|---|
| `no_duplicate_filter`, `flush_without_mirror`, `repair_without_filter`, `join_without_tail`, `merge_overwrites_newer_bytes`, `stale_bytes_kept`, `move_without_draining` | `exactly-once`, and others |
| `no_direct_lease_check`, `takeover_without_merge`, `write_before_copy` | `flushed`, and others |
| `repair_without_receipts`, `merge_without_receipts` | `task-once` |
| `merge_without_tail` | `mixed`, once, in one job of four |
| `window_without_fence`, `claim_without_mirror`, `write_into_lent_page`, `reuse_lent_buffer`, `serve_past_a_failure`, `alone_without_lease` | **not caught** in two jobs each |
| `sealed_get_from_old_view`, `sealed_get_before_cut_off`, `sealed_get_without_membership` | **not caught** in one job each |

So wrong data showed 13 of the 22, and 12 of the 15 that were tried last time; `move_without_draining` had then shown only as a hang. The job with
`sealed_get_before_cut_off` broke `sealed-prompt` once, by a get of 1.1 s as the overload began, which I do not count as a catch.

## Before the release of 6bee394d

This is what `check/RESULTS.md` said of those runs. That commit also has its verdict on each promise.

**These runs miss much.** On 6 January 2027, testers who read the code found dozens of bugs that no run here had shown. Many gave wrong values, and many broke
promises that the results called held. Most have been mended, and the rest were known issues then. [Their pages](bugs) say how each ended.

### The runs of 6 January 2027

| Commit | Seeds from | Jobs | Faults | Calls, in millions | Jobs with alarms | Alarms about data |
|---|--:|--:|--:|--:|--:|--:|
| 08e0bfba, before that day's fixes | 80000 | 97 | 5,724 | 23.7 | 11 | 0 |
| 91620054, after some of them | 80000 | 33 | 2,077 | 8.4 | 1 | 0 |
| 9ae90c04, after nearly all | 90000 | 30 | 1,860 | 7.6 | 0 | 0 |
| 8a159968, after the last | 95000 | 7 | 476 | 1.4 | 2 | 0 |

One tester ran the first two series, another the third, and a third tester the last. The machine was often overloaded. The jobs were `long`, with and without large machines, `storms`, and some of
`known`. Two more clients ran under the same faults: one compares every kind of transfer with a model, byte for byte, and one is in Python. They were not kept, nor tried
against planted bugs. About 165 small jobs on 08e0bfba tried the launcher, saves across jobs, Fortran, libarmci and the secret.

In the first series, five jobs had calls far beyond their timeout, as in finding 2 below. Four had gets that waited, as in findings 3 and 5, and one a late expulsion.
These causes were read from the records. One job showed a new bug: [a sealed get can wait for an election](bugs/sealed_get_waits_for_election.md).
And in both series, with all links at 50 Mbit/s, collectives went on too slowly for `progress`. A round took 67 s.

The third series was short, about eight minutes, and had only six of the 30 `known` scripts. It left out the one with slow links. In three jobs gets waited as in finding 3,
which the check prints but excuses. The 58 scripts of that day's bugs were run on the same commit. Of those, 46 showed their bug to be gone, and six showed known issues.
One showed that the last fix could crash a forked child, which 8a159968 was then written to mend. Five could not be set up: four wait for a behaviour of `--rejoin` that is gone,
and one needs an old build.

In the last series a fence and an unlock took 5.3 s during cuts, with a timeout of 2 s (95001), and the job with slow links was too slow again (95003). Their causes were not traced.

### The runs of 5 January 2027

The last of that day were all on 856b73e. Sixteen jobs ran at a time, on 32 cores. The last column counts
the jobs that the check failed. Every one of those alarms was about time.

| Run | Seeds | Jobs | Faults | Calls, in millions | Failed |
|---|---|--:|--:|--:|--:|
| `known` | all 30 | 30 | 221 | 5.9 | 0 |
| `long` | the even ones of 62002 to 62034, but for the two with 16 machines | 15 | 190 | 4.7 | 0 |
| `long --large-machines` | the odd ones of 63001 to 63033 | 17 | 280 | 4.3 | 0 |
| `storms` | 61001 to 61035 | 35 | 7,200 | 18.4 | 10 |
| All | | 97 | 7,891 | 33.2 | 10 |

A storm's faults are short, and most last less than a lease or two. Time ran out while 61033 was being judged, so its record was judged afterwards.

Earlier that day, 151 jobs with 7,002 faults ran on the commits from 0e1c49f to 80d9a39. Seeds below 61000 are theirs. They too raised alarms only
about time. Before them, 625 jobs with 6,646 faults had been run on older commits. They found one loss of data, which 6ff7adc mended, and finding 1.

Three programs that were not kept tried what the client lacks, on 0e1c49f. None found anything, and they were not run again.

- **Saves across jobs.** 717 jobs saved again and again into one folder, which ran out of room and of inodes. Ranks and nodes were killed or paused,
  and then the whole job was killed. The next, often on another number of nodes, restored a whole save that was no older than the last confirmed one.
- **Sums of all six types,** serial, exact and relaxed, with scales and with rows and pieces that overlap, in phases, in pools and in neither. The ranks
  forked, and took a signal every 3 ms. Two jobs ran in storms, with 305 faults.
- **Global arrays in Python,** against NumPy, with products, pools and saves. Two jobs ran in storms, with 313 faults.

### What broke

No run gave a wrong value, lost mirrored memory to one crash, or failed a rank without a reason. Finding 1 would, and is left out of them.

1. **Holders that were wrongly said to be gone still answer their own ranks** (`flushed`, `lost-is-final`, `confirmed`). It takes
   `ferry drain --gone` for two machines that are only paused. Until the log reaches them, their gets give old values and their flushes `OK`.
   It is [a known issue](bugs/given_up_holders_go_on.md). `known` and `long` kill those ranks, and judge the survivors.
2. **A call can take several timeouts** (`deadline`, in nine storms). Such an alarm fails its job. The causes were read from the times in the records, and from the code.
   - Its clock begins again at each [step of a repair](bugs/stuck_repair_restarts_timeout.md), which is a known issue. In 61001, 61012, 61017, 61018, 61024, 61027,
     61030 and 61033 memory was at risk for most of the wait, while new faults held its repair up. Most of those calls succeeded. The longest took 12.3 s, with a timeout of 6 s.
   - It begins again at an answer to an older request. That [has been mended for held writes](bugs/one_answer_restarts_timeout.md), which showed it in 52007, but
     [not for a withheld get](bugs/withheld_get_gets_second_timeout.md). In 61017 two gets failed after about 12 s, a timeout after older ones had been answered.
   - **A wait for another thread's access can be followed by a whole timeout.** It has [since been mended](bugs/wait_for_access_adds_timeout.md). In 61010 a machine had lost power, and a rank's
     unmirrored writes to it were stuck. One thread's `ferry_access_end` waited behind those for 6 s, and another's accumulate to the same mirrored bytes waited for that
     call. The accumulate was refused after 11.9 s, with a true status. The mirrored memory was answering others meanwhile, and `Accesses::Turn::await` takes that for progress.
3. **Where writes wait for a silent node, gets wait too** (`held-gets`): behind [their rank's own write](bugs/get_waits_behind_own_held_write.md),
   or one to their bytes. Under this load that is every reader of some parts. It showed in `known` 22 and 23, 62032, 63015 and 63025. In 51015 it outlasted the
   pause of one of the last two nodes, which then could not reach the view store (`carry-on`).
4. **A task's get has no timeout** (`task-get-deadline`, in `known` 18). That is [a known issue](bugs/task_get_waits_without_timeout.md) too.
5. **On full nodes, one crash can stop memory for twice `FERRY_EXPEL`** (`needless-timeout`, in 53013 and 53019). A machine lost power in a storm, and its
   memory gave no get for 60 s. Then all of it was there. It is [a known issue](bugs/dormant_copy_waits_for_expulsion.md), and the runs on 856b73e raised no such alarm.
6. **If both holders lose power, the job waits for an operator** (`needless-timeout`, in 51028 and 52033). Calls failed until `--gone` was said. That is
   [a known issue](bugs/last_holders_lose_power.md) too, and the runs on 856b73e raised no such alarm.

### Other alarms

- **An expulsion came late** in 61023 and 61024 (`needless-timeout`). A machine lost power in a storm, and was expelled after 38 s, where the rule allows
  for `FERRY_EXPEL`, 30 s. Until then writes to full nodes timed out in the first job, and locks of a mutex that the machine held in the second. In both, the
  survivors had last been cut from each other about 30 s before the expulsion. By reading, a node that has heard nobody then waits a whole
  `FERRY_EXPEL` (`Hearing::poll`). [The model](../docs/model.md#when-something-fails) lets nodes that have just been cut off wait
  up to twice `FERRY_EXPEL`, and the rule does not. It was left as it is.
- **Earlier,** 42007 raised alarms about time on an overloaded machine, and passed in full with about one runnable thread for each core. The alarms of 51016 and 53008
  were faults of the check, which have been mended with no change to a rule.

### Planted bugs

These were not run again. Each of the seven in `plants` was caught by wrong data, in the first jobs that ran with it. The first two were built by that command, at b051ea0.
The others had its faults, but came from one build of 4b95d49 that could switch each on. The other eleven were not tried here; the simulator catches them.

| Bug | Caught by, among others |
|---|---|
| `no_duplicate_filter` | `exactly-once`, `ticket`, `swap` |
| `flush_without_mirror` | `exactly-once`, `flushed`, `taken-back`. Those jobs were starved of time, and showed it before their first fault |
| `no_direct_lease_check` | `flushed`, `order`, `taken-back` |
| `repair_without_filter` | `own-writes`, `task-once`, `mixed` |
| `repair_without_receipts` | `task-once` |
| `stale_bytes_kept` | `flushed`, `exactly-once` |
| `move_without_draining` | `ticket`, `exactly-once` |

## Blocks, watched pools and a folder that goes back

**The problem.** Three new paths had next to no cover. No client made a block's conditional put. One pool in five was watched, but any
thread's failure fails such a pool, and the load fails calls on purpose: it keeps a mutex until others' locks give up, and reads lost
memory. So the watched pools that met a fault mostly ended with an error, which excuses every sum. And no fault restored the log's folder.

**Blocks.** All ranks add to the same sums, in blocks and with accumulates, each to its own words with the telescoping identities. A block
puts every rank's words, so the rules for cells judge it with no change: a missed conflict takes back another's word, and a put that is
reported as a conflict is made again and doubles. The rule `conflict` adds that one is reported if, and only if, there was a write. About
one block in five has a conflict.

**Watched pools.** The choices were:

| Option | Outcome |
|---|---|
| A timeout that is longer than any fault | Not tried. Nothing would fail, but no task's call would repeat itself either. |
| Hold the other threads at each call | Not tried. One would stop with a mutex held, and other ranks' locks would fail. |
| Let the load rest between its steps, in three pools of four | Chosen, for jobs of their own, since `carry-on` cannot judge a fault in which nobody asks. |

With tasks of the usual length, 3 of 26 pools that were summed had met a fault, in two jobs of 18 faults. Tasks that take eight times as long
made that 7 of 40 in 25 faults, and cuts that are aimed at a task 18 of 89 in 46.

**What the first rules for watched pools let pass.** They came with the pools' change. For unwatched pools they were stricter than before: no late
get and no repeated run was excused any more. For watched ones they were wider than the documents in four ways, which are closed:

- A task's get that gave up at its first timeout counted as its own excuse. So a library that repeated nothing passed.
- A task's call could take five minutes with no fault to explain it. Before, each of its timeouts had needed a reason, and the last does again.
- Only a task's own failure had to fail the pool, and not that of another thread.
- A failure excused the pool's error while any rank was in the loop, even if its own rank's loop was over.

A review of the pools found two more, which are closed too: a loss that marked a survivor could end as `FERRY_ERR_TASK`, and a task's get could be
refused with that status. Only hand-made histories have broken those two rules.

**Planted bugs.** They were built into one copy of the tree, and chosen by an environment variable.

| Bug | Caught by |
|---|---|
| The primary compares nothing | 8,432 `exactly-once`, 5,414 `conflict`, 424 `flushed`, and others |
| A refused put is not reported | 7,825 `exactly-once`, 5,459 `conflict`, 1,001 `flushed`, and others |
| One put in 300 is reported as a conflict | 54 `exactly-once`, 31 `conflict`, 11 `refused` |
| A block that only reads compares nothing | 47 `conflict` |
| A task's call is not repeated | 14 `task-error` |
| Only a thread with a task marks its rank | 152 `task-once`, 5 `task-error`, in the third job |
| A rank is marked for nothing | 2 `task-error`, in the second job |
| A task's accumulate stalls for 7 s | 1 `needless-timeout`, in the second job |

The last two were first planted with an unseeded `rand()`, and never struck. The first job for the one before had no pool with a refused get, and the
second only one that also had a hopeless task. So a short job can miss it.

**A rejoin that was waited for in vain.** `check.machines` once failed so, at a load of 130, though the new agent served. The check knew agents by
their process ids for good, so one that got a dead agent's id never counted as alive. With the id forced, that happened every time, and no longer
does. It is not proved to have been the cause: the pid file had gone with the job, and even if the ids had gone round in those 74 s, only two of
32,768 would do. Reading found no way for a running launcher to leave the file stale, but it does write it on its main thread. So the record of a
stuck job now has its pid files, which will tell the two apart.

## Arrivals

**The problem.** The client and its rules take a rank for one process, and a death for final. Teaching all of them about newcomers would have
changed what every old seed means, and was not tried. `check/arrivals` has a smaller load of its own, with a record for each process. The price is
that no newcomer meets saves, groups, accesses or sealed memory there. It was written from the header and the documents.

**Planted bugs,** in one short job each:

| Bug | Caught by |
|---|---|
| `newcomer_claims_over_task` | 16 `task-once` |
| `count_newcomer_at_once` | 4 `agreement` |
| A newcomer's mutex passes for that of its rank's dead process | 117 `mutex`, 53 `status` |
| `number_writes_afresh` | Only `progress`: the job hung |
| `repair_ignores_zones` | Not caught. A zone is struck only once `ferry status` calls that safe, so a mirror that is misplaced for a while does not show. |
| `changed_tally_is_dropped` | Not caught, with `FERRY_TALLIES=2` |

Only hand-made histories have broken the other rules, `late-write` among them. **A wrong guess** was that every process makes a call before it dies.
One that made none counted as struck by any earlier fault of its rank, so the report of its death passed for old news.

## Rules that a feature's own authors wrote

Scatters, signals and vectors came with their own load and rules. Held against the documents, they let these pass:

| What passed | Why | What catches it |
|---|---|---|
| A signal that came after `FERRY_ERR_DEAD_RANK` | The client asked again, and recorded only the second answer | Each call is recorded |
| A signal that one rank saw and another then missed, or that came after its sender's report | Each reader was judged alone, and only after a `DEAD_RANK` | One floor for all readers; a report freezes the signal |
| The data of a refused put with a signal | Only a letter's oldest word was recorded | Its newest must have been sent |
| A try-lock that waited and then took the mutex, or that left an attempt under way | It passed for a lock in the one rule, and for none in the other | `deadline`, `status` |
| A gather that stored nothing after a scatter, or something although it failed | Its buffer still held the scattered values | The buffer begins as their complement |
| A group's collective that was no fence | It proved nothing | It counts as a flush |

One old rule had lost ground without being touched. After a job's first death, a wait for the dead sender failed every watched pool in which the load did not
rest, so their sums went unjudged. Only one such wait in a hundred can fail a pool. These rules have been broken only by hand-made histories, and by no planted bug.
`needless-timeout` took the last holders for expelled after `FERRY_EXPEL`, though they are waited for. It counts from the order that gives them up.

**The short check failed before its first fault,** at a load of 200 and of 480. The suspects were the mutex's back-off, the heavier load and the computer.
In one record a bare swap took 0.3 s at the median, and rounds advanced to the last second. A lock needs up to three such trips beyond its timeout, and its naps have the same
bound as before. On four cores of that busy computer a round took, in seconds:

| Library | Load | Three runs |
|---|---|---|
| 9243b656 | 9243b656 | 1.82, 1.23, 1.37 |
| 95eda75b | 9243b656 | 1.24, 1.43, 1.35 |
| 95eda75b | 95eda75b | 1.79, 1.74, 1.05 |

That is within the noise, though letters add about a third to the bytes written. Linux's autogroups give a whole suite the share of one login, and the same ten jobs
passed at a load of 100 to 430 when they had a share of their own. No limit was changed.

## From 6bee394d to b89b9074

This is what `check/RESULTS.md` said of those runs, at a load of 10 to 480. The alarms of `arrivals` 72 and 74 have since been mended.

### With scatters, signals, vectors, deals and encryption

**No run gave a wrong value, or lost memory that it should have kept.** Three jobs raised other alarms, which are not mended. All jobs but the local ones were encrypted.

| Commit | Run | Seeds | Jobs | Faults | Calls, in millions | Jobs with alarms |
|---|---|---|--:|--:|--:|--:|
| 95eda75b | `short --mode local` | 1 to 5 | 5 | 33 | 2.2 | 0 |
| | `short` | 1 to 5 | 5 | 28 | 2.4 | 0 |
| | `long` | 6000 to 6003 | 4 | 72 | 5.2 | 1 |
| | `long --faults 0 --first`, with `trouble_in_deal` four times | 6100, 6101 | 2 | 14 | 1.2 | 0 |
| | `long --watched-pools` | 6200, 6201 | 2 | 24 | 2.9 | 0 |
| | `arrivals` | 70 to 78 | 9 | 96 | 2.2 | 2 |
| b89b9074 | `long`, with 6 or 8 faults | 7000, 7003, 7004 | 3 | 22 | 0.6 | 0 |
| | `long --faults 0 --first`, with `trouble_in_deal` twice | 7100 | 1 | 4 | 0.4 | 0 |
| | `long --watched-pools --faults 8` | 7204 | 1 | 8 | 0.2 | 0 |
| | `arrivals` | 80 to 82 | 3 | 36 | 0.7 | 0 |
| All | | | 35 | 337 | 18.0 | 3 |

The parts of P72 and P110 to P122 that [the rules](../check/PROMISES.md#scatters-signals-vectors-deals-encryption-and-contractions) see held.
Only three of those ten uneven links led to a deal within 12 s. A fault followed one deal, and the return of the other two. P113 and P123 to P126 were not exercised.

- **`progress`, `long` 6001: two rounds took more than 57 s on two machines at 50 Mbit/s.** About 900 calls a second returned throughout, and collectives
  went on ending. The same shape on those links gave the same alarm at 9243b656, before these features. So the load asks more than such links carry.
- **`progress`, `arrivals` 72, against P69 or P106: `ferry status` said for 50 s that a zone would take the log.** A machine with a member of the job's etcd had been
  replaced alive, and its old launcher had woken. Probably that member still votes, while the status counts only the votes of nodes that are up, and so errs on the safe side.
  The record does not show the votes. 9243b656 does the same with that seed.
- **`old-news`, `arrivals` 74, against P96: two deaths were reported twice.** The ranks died inside `ferry_tasks_begin`, which reported them, and so did `ferry_tasks_end`.
  All survivors agreed, and the sums were right. Probably they died in the round that opens the pool to newcomers, which comes after the pool has noted who has failed.

### With arrivals and zones

**No run gave a wrong value, or lost memory that it should have kept.** The `long` runs on 394d4d80 had `FERRY_TALLIES=4`.

| Commit | Run | Seeds | Jobs | Faults | Calls, in millions | Jobs with alarms |
|---|---|---|--:|--:|--:|--:|
| 8a6be62f | `long --first stick_lane expel_by_sticking_lane` | 4000 | 1 | 17 | 0.2 | 0 |
| 394d4d80 | `long` | 4001 to 4006 | 6 | 101 | 3.8 | 1 |
| | `long --watched-pools` | 4100, 4101 | 2 | 26 | 0.7 | 0 |
| | `arrivals` | 1 to 3, 10 to 21 | 15 | 162 | 2.9 | 0 |
| 3185aea4 | `arrivals` | 30 to 41 | 12 | 144 | 3.0 | 1 |
| 79244479 | `arrivals` | 50 to 53 | 4 | 48 | 1.0 | 0 |
| | `long --per-job 8` | 4200 to 4202 | 3 | 36 | 0.7 | 0 |
| b564ce78 | `arrivals` | 60 to 63 | 4 | 48 | 0.7 | 0 |
| | `long` | 5100 to 5105 | 6 | 104 | 3.7 | 0 |
| | `long --watched-pools` | 5200 to 5203 | 4 | 43 | 1.1 | 0 |
| All | | | 57 | 729 | 17.9 | 2 |

`arrivals` judged 806 newcomers, 629 of them in open pools; 1,201 pools, of which 581 ran ahead; 241 mutexes of the dead, 28 of them taken by the
same rank's next process; 26 lost zones; and at least 27 machines that woke beside their replacements. The parts of P95 to P108 that
[its rules](../check/PROMISES.md#ranks-that-come-back-and-zones) see held.

- **`old-news`, 40, was a fault of the rule.** The death was real: a newcomer had died before its first call, and the rule dated that to an earlier
  fault of its rank. The mended rule passes the same record.
- **`needless-timeout`, 4005, is a fault of the rule too.** Both holders of some memory lost power, so the job had to wait (P37) for `ferry drain --gone`,
  which returned 29 s later. The rule takes every crashed node for expelled after `FERRY_EXPEL`, and so excuses only calls that began within 21 s.
  Of the 26 later ones, 25 name one of the two nodes, and one is an unlock's fence. Each ended before the order for its node had returned, and
  the first `FERRY_ERR_LOST` came 0.6 s after the first order. The rule is unchanged, so `give_up_both_holders` can raise this alarm again.

### Before arrivals and zones

The rest of this section is about these runs.

**No run gave a wrong value, or lost mirrored memory to one crash.** Five jobs raised other alarms, and in one of them two ranks failed that should not have.
These runs miss much: testers who read the code have found far more bugs than they have.

| Commit | Run | Seeds | Jobs | Faults | Calls, in millions | Jobs with alarms |
|---|---|---|--:|--:|--:|--:|
| 5a8ec2da | `known` | all | 32 | 244 | 7.1 | 0 |
| | `long` | 1000 to 1013 | 14 | 199 | 9.3 | 0 |
| | `long --watched-pools` | 1100 to 1114 | 15 | 207 | 5.8 | 1 |
| d37fce8d | `known` | 18, 23, 26, 30 to 32 | 6 | 53 | 1.2 | 0 |
| | `long` | 1504 to 1511 | 8 | 106 | 3.0 | 0 |
| | `long --large-machines` | 1201 to 1206 | 6 | 96 | 1.3 | 0 |
| | `long --watched-pools` | 1300 to 1303, with cuts aimed at tasks; 1604 to 1607 | 8 | 100 | 2.2 | 0 |
| | `storms` | 1400 to 1402 | 3 | 674 | 1.7 | 0 |
| c7caf8f5 | `known` | 18, 26, 30 to 32 | 5 | 50 | 1.2 | 0 |
| | `long` | 2000 to 2005 | 6 | 81 | 2.0 | 1 |
| | `long --watched-pools` | 2100 to 2103 | 4 | 49 | 1.3 | 0 |
| | `storms` | 2200, 2201 | 2 | 437 | 1.6 | 1 |
| f760a9eb | `known` | 18, 26, 30 to 32 | 5 | 50 | 1.2 | 0 |
| | `long` | 3000 to 3005 | 6 | 73 | 2.3 | 2 |
| | `long --watched-pools` | 3100 to 3103 | 4 | 52 | 1.5 | 0 |
| All | | | 124 | 2,471 | 42.6 | 5 |

The log was in an etcd outside the job, in the job's own, or in the folder. A restart counts as a fault, and most of a storm's are short.
A time limit ended 1013 after three faults. Its record breaks no rule but that its ranks never finished.

The runs judged over 310,000 blocks that were put, and 70,000 with a conflict. They judged the sums of over 1,000 watched pools: 424 had met a fault,
31 a death, and 12 a task's call that outlasted its timeout.

### The alarms

1. **A node that returns from a pause can receive more than all that it holds** (`return`, 2002, against P43). It got 881 MB in about a second,
   though nothing was written, and two other nodes got about as much. This is the product, and 6bee394d does it too:
   `scripts/check long --faults 0 --seed 2002 --first`, with `quiet_return` eight times, showed it in five returns at c7caf8f5, in three at 5cad743a,
   and in three on that release. What is sent has not been found. It comes in the lease after the return, and to several nodes, so it may be the probes
   of a node that examines itself, and no repair. No data was wrong.
2. **A fence took 9.3 s to give a timeout of 6 s** (`deadline`, 2200, against P17). Memory was at risk nearly throughout, and the storm caused over 30 failovers
   meanwhile. That fits [a repair that restarts the timeout](bugs/stuck_repair_restarts_timeout.md), which is a known issue.
3. **Two calls timed out after 1.5 s, before any fault** (`needless-timeout`, 1102). Eleven jobs had just started at once, at a load of 180, and gets of
   every node took over a second. The two first rounds took 26 s. Started alone, the same job took 1.3 s for them, and 0.04 s for its slowest get.
   So the cause is taken to be the computer.
4. **A node was expelled 4 s into a pause, with `FERRY_EXPEL` at 12 s** (`needless-failure`, 3001, against P36). Its agent had had no descriptors for 16.3 s,
   and was then well for one lease, in which its ranks finished collectives. That fits [two faults that count as one](bugs/short_respite_joins_two_faults.md),
   which is a known issue. The same two faults, aimed at that node with a pause of 6 s, expelled it in three jobs of three at f760a9eb, and in three of three
   at 6bee394d. Those jobs are not in the table. The job's `group` and `progress` alarms follow from it: the check still counted on the expelled ranks.
5. **No get of mirrored memory was served to a healthy node for the 5 s that etcd was down** (`carry-on`, 3004, against P48). Two nodes were left, and etcd was killed
   under 0.2 s after one of them returned from a pause. Near the end of the outage all ten shards were listed as repairing, with that node as their mirror.
   The calls gave their results once etcd was back. That fits N21, a new mirror that has not reached the store, which the rule does not excuse.
   The record does not show whether the mirror had reached it, and this was not tried on 6bee394d.

Where writes wait for a silent node, [gets waited too](bugs/get_waits_behind_own_held_write.md) (`held-gets`, N22). That is printed, and fails no job.

### The promises

*Held* means that no run broke the part which [the rules](../check/PROMISES.md) see, and no more. [The known issues](../docs/known-issues.md) break others.

| Result | Promises |
|---|---|
| Held | B1 to B4, B6, B7, B10 to B12; P1 to P4, P6, P7, P9 to P16, P18 to P20, P23 to P35, P37 to P42, P44, P46, P47, P49, P50, P53, P54, P56 to P60, P63 to P65, P70, P71, P86 to P88, P91, P93, P94 |
| Broken | B5 and P17, by alarm 2; P43, by alarm 1, if that is a repair; P36, by alarm 4; P48, by alarm 5, unless that is N21 |
| Seen only in passing | P21, P55, P66, P68, P69 |
| Not exercised | B8, B9; P5, P8, P22, P61, P62, P67, P72 to P85, P89, P90, P92. So neither buffers that go back, nor standard error that is not read, nor Python itself |

## Slow machines, contractions, and one build for all plants

**Deals were seldom provoked.** With links of 300 or 500 Mbit/s, three tries of ten led to one. The load sends under 100 to over 400 Mbit/s from each machine, as the cores allow, so
those links were often not full. The faults measure the traffic first, and cap links at a share of it. They also wait 24 s for a verdict, where they had waited 12. At 951c9099, 11 tries of 13 led
to a deal, and all 27 slow or starved machines shed.

**`confirmed` had two gaps.** It took the first call that covers a write, and a collective excuses more than a flush, since it may wait long after its fence. So a collective hid a later flush.
Leaving out the calls of groups mended that for them, but then no write was judged that only a group's call had confirmed. The rule judges both kinds, apart. Each gap has a story.

**Contractions.** Reading every result would put most deaths into gets. So each result feeds the next modulo a prime, and ranks read one array a round.

**Plants.** A build for each of 39 takes 25 minutes of a core, so they were seldom run. One build holds them all, and `scripts/sim-plants` takes 31 minutes of a core with it.

- Its first run "caught" 16 bugs by one abort, which came without any plant too: a fault of the simulator's teardown. So each search must also pass without a bug.
- `window_without_fence` survived 7,000 pools and every story. Three stories for it failed with it in only one or two seeds of ten. We suppose that their stuck part went to a partial sum.
  The one that was kept makes that part a serial sum, and fails in three seeds of ten. Why the other seven miss it was not found.

**Many jobs at once.** Eleven jobs on 24 cores inject about 100 faults a minute. Sixteen on 28 made fewer, since their threads starved the single thread that judges each record.

## Wrong guesses, and changes to the check

- I expected `no_direct_lease_check` to need quiet phases in the load. It was caught without them.
- I took the crash for two events of one `epoll` batch. It was the second reference.
- `unprotected` at first counted a crashed node as gone for ever. It was made stricter, to count restarted nodes, before
  the local run and the runs from seed 600 on.
- One rule was weakened after a run had failed it: `carry-on`, in 7e11e48. This page used to say that none was. The
  exemption was wider than the model, and has been narrowed twice since.

## What the documents leave open, at 21d718c

- **In a phase, what a failed rank leaves is not a prefix of its writes to a target.** In seed 1016, rank 1 added twice to
  one block, flushed neither, and its node crashed 1 ms later. The second accumulate counted and the first did not.
  "Each of its later writes is there whole, in part or not at all" allows that, and so did the rule from the start. But
  "writes to one target apply in the order issued" suggests otherwise, and outside phases `order` demands the prefix.
  **`e2578218` has fixed this since.** An independent test showed it in 11 of 14 runs before that commit, and in 0 of 14 with it.
- **A group's allocation reports old failures again.** With a member whom the job had already reported, 5,754 calls gave
  `FERRY_ERR_RANKS_FAILED` and 350 gave `FERRY_OK`. A group's survivors always agreed. The header says "since the previous"
  collective, and not whose.
- They do not say whether a collective that is refused reports failed ranks.

## At e609ddb1 and before

This is what `check/RESULTS.md` said of the runs of 8 January 2027. Their runner had not written the code. Every machine was emulated on one computer of 32 cores, at a load of 20 to 160.

**No run gave a wrong value, or lost memory that it should have kept.** Of the alarms below, those of the simulator and the fuzzer have since been mended.

### The runs at e609ddb1

All jobs but the local ones were encrypted. A restart counts as a fault. Each job drew 14 faults, or 16 in `arrivals`, 12 on large machines, and the default in the last two rows.

| Run | Seeds | Jobs | Faults | Calls | Jobs with alarms |
|---|---|--:|--:|--:|--:|
| `long` | 30001 to 30040 | 40 | 611 | 25,055,357 | 1 |
| `long --watched-pools` | 32001 to 32016 | 16 | 235 | 7,007,989 | 1 |
| `long --large-machines` | 35001 to 35008 | 8 | 139 | 2,547,028 | 0 |
| `long --mode local` | 36001 to 36007 | 7 | 112 | 2,580,331 | 0 |
| `arrivals` | 31001 to 31031 | 31 | 496 | 9,483,263 | 0 |
| `uneven` | 33001 to 33008 | 8 | 68 | 4,966,393 | 0 |
| `contractions` | 34001 to 34008 | 8 | 111 | 23,361 | 0 |
| All | | 118 | 1,772 | 51,663,722 | 2 |

The simulator ran 1,058,500 seeds in ten modes, from 6,010,000 on and in all four ranges of pools. Two failed. The ten fuzzers ran for up to 27 minutes, at the lowest
priority on four busy cores, which is little. One failed.

### Other commits

| Commit | Runs | Faults | Jobs with alarms |
|---|---|--:|--:|
| dde0ebd5, which lacks one sync of the log in a folder | Those of the table, with seeds 10,000 higher. 3 more jobs were cut off by time, unjudged | 1,801 | 1 |
| 97b4ce60 merged with 20012959 | The same, with seeds 10,000 lower | 632 | 0 |
| 97b4ce60 | 16 jobs of `known`, and four drawn ones | 203 | 0 |
| 951c9099 | `uneven`, `long`, `contractions`, `short --mode local`, and `arrivals` 72 to 74 | 281 | 0 |
| 12cdf7df | `long` 8001 to 8016, `arrivals`, `uneven`, `contractions` | 283 | 1 |

**Planted bugs.** The simulator caught all 39 at db683c38. The check caught its seven by wrong data, on the library of 12cdf7df.

### The alarms

| Where | What happened | Cause |
|---|---|---|
| `SIM_DEALS=1 ferry-sim --seed 6078231` | On full nodes with two unprotected shards, two moves to one node begin and are withdrawn for ever. Both shards keep their service and their two copies | The product. The node refuses one for lack of room, and the other is then probably taken to be in a repair's way |
| `ferry-sim --returns --seed 6227009`, against P96 | A newcomer's first collective gives no `RANKS_FAILED` for three deaths since its admission | Probably the product: the collective before it was decided afresh, and reported them to the one older survivor |
| `deadline`, `long` 30009 | Four calls of a machine whose link flapped took up to 10.4 s to give a timeout of 6 s | N18: their node answered other calls 6.1 s before they ended |
| `progress`, `long --watched-pools` 32007 | Two rounds took over 57 s on links of 200 Mbit/s | The load asks more than they carry. Calls and collectives ended throughout |
| `progress` and `needless-timeout`, `long` 8001 | 16 machines did not finish two rounds in 57 s, before any fault. `signal-wait` followed, when the check killed the job | Taken to be the computer, at a load of over 120 |
| The fuzzer `links` | Six resets were reported for five connections that the peer had seen. Its input shows that every time | Not found. A call that is dropped before the peer has accepted it would explain it |

Two [known issues](../docs/known-issues.md) did not recur. `long` 2002 has shown a returning node that receives more than it holds, and `long` 3004 gets that wait for etcd on two nodes.

## At `ee315013`

Somebody who had written none of the code ran two checks side by side, at a load of 30 to 78. Neither found a wrong value, or memory that should not have been lost.

| Run | Seeds | Jobs | Faults | Alarms |
|---|---|--:|--:|--:|
| A load and a checker written apart from this check | | 42 | 567 | 0 |
| `arrivals` | 91001 to 91012, 91101 to 91104 | 24 | 288 | 0 |
| `long`, half of them with `--watched-pools` | 90001 to 90006, 90101 to 90104, and those plus 2,000 | 20 | 265 | 0 |
| Outages of the store | 93001, 93002, 93101, 93102, 94009, 94020, 94031, 94032 | 8 | 112 | 1 |
| `long --large-machines` | 95001, 95002 | 2 | 23 | 1 |

- **`long --large-machines --seed 95002 --faults 8 --per-job 8`.** Two of three machines lose power, the second while the last is paused for 5 s. That one then waits
  for `ferry drain --gone`, where `9c759a98` goes on. It is the price of [not going on alone after an absence](bugs/restored_etcd_revives_expelled_machine.md), and a known issue.
  A store that could prove that it has not been restored would spare it.
- **`known --seed 94001 --only 94032`.** A cut of 0.9 s is followed by a restore of the folder, and a shard is unserved for 5.2 s after that. Aimed runs showed it
  in 2 of 18 restores, and in 1 of 18 at `9c759a98`. So regular a delay suggests a timer, which was not found.

## At `d6b3d203` and `502b6727`

Two who had written none of the code ran it, at loads of 50 to 170. Neither found a wrong value, or memory that should not have been lost. `arrivals` now has signals, groups and a waiting spare.

| Commit | Run | Jobs | Faults | Jobs with alarms |
|---|---|--:|--:|--:|
| `d6b3d203` | `long`, with and without its options | 10 | 105 | 2 |
| | `arrivals` | 6 | 70 | 0 |
| | `known`, with emptied and restored stores | 5 | 56 | 1 |
| | A load and a checker written apart from this check | 9 | 106 | 1 |
| `502b6727` | `long` and `arrivals`, seeds 77001 and 77002 | 4 | 56 | 0, but for the known `held-gets` |

Those counts include one rerun for each alarm, and leave out seven jobs that were ended unjudged to lower the load.

- **`long --large-machines --seed 872001 --faults 12`.** A get waited behind its own rank's held write, on two machines of four nodes. The expulsion took twice `FERRY_EXPEL`.
- **`long --seed 870001 --faults 12`.** Too little progress on links of 200 Mbit/s, though calls kept ending.
- **`known --seed 874001 --only 874026`.** Three locks failed at a load over 120, probably [by their last attempt](bugs/lock_blames_healthy_node.md).
- The other load sets `FERRY_TIMEOUT` alone, so an outage [failed its pool](one-deadline.md#a-watched-tasks-calls).

## At `9bed85c9`

Somebody who wrote none of the code checked 76 histories with 1,133 faults, about half of them with another tester's recorder. The load was 50 to 80. No confirmed data was lost.

- [Sound newcomers were refused](bugs/late_machine_takes_output_for_input.md) in 8 of 11 histories with arrivals. That also explains one `old-news`.
- Three histories with `FERRY_MEMORY` of 26 to 30 MiB had a torn misaligned element. That fits [a put with no room to be gathered](bugs/long_put_tears_misaligned_element.md).
- One gather took 1.76 s against a timeout of 1 s, at a load of 80. The cause is not known.

## At `3cdeb43a`

Somebody who wrote none of the code since `a449618c` ran 88 jobs with 2,327 faults, at a load of 40 to 115. [The results](#the-runs-at-3cdeb43a) have them. No value was wrong.

- Drawn faults missed [ranks that end unheard](bugs/pool_ends_well_with_wrong_shared_value.md) altogether, even 24 cuts that were aimed at watched pools. The load rests in most of those, and elsewhere they take about 1 or 2% of the time.
  It took a fault at its longest, in a pool whose load ran on.
- A lock that gives up just at its timeout came once more, and had met one rank that locked twice. `Mutexes::acquire` counts from the call's start until it sees a second holder, which is what `ferry.h` says, so it was left alone.
- `ferry-sim --returns --seed 900151` ends with "no progress: rank 0 waits for think". The ranks still finish rounds then: the seed's own pauses outlast the time that the simulator allows for settling. That was not changed.

## From e586ab23 to 0bb85cde

This is what `check/RESULTS.md` said of the runs of 9 and 10 January 2027. Models that did not write the code ran it on new seeds, with every
machine emulated on one computer of 32 cores, at a load of up to about 160.

**No run gave a wrong value. One that was aimed at it lost its job:** [a blackout in a watched pool](#aimed-at-ranks-that-end-unheard) ends every rank.
Of the other 354 jobs none lost memory that it should have kept, and 26 raised [alarms](#the-alarms-of-those-runs), about waits, a warning, or which call reports a death.

### Beside evictions

These came after the runs below, and are not in their totals. All had 2 to 3 ms of delay, and three or four ran at once on five cores. None gave a wrong value, or lost what it should have kept.
Most shapes and aims were chosen by hand, so a seed alone does not give the job again. [The journal](eviction-histories.md) has what was found.

| Commit | Runs | Seeds | Jobs | Faults | Calls | Jobs with alarms |
|---|---|---|--:|--:|--:|--:|
| a07d2635 | `uneven`; `long --watched-pools` | 710001, 710002, 710003, 720001, 720002 | 5 | 42 | 2,185,495 | 0 |
| a07d2635 | Beside evictions: `arrivals`; `long` | 730002, 730003, 730005, 740001, 740002 | 5 | 17 | 1,516,053 | 4 |
| 541f5c3a with the changes of 40d17040 to 7f3b93fd | `uneven`; `long --watched-pools`; `arrivals` and `long` beside evictions | 710011, 710012, 720011, 720012, 730008, 730009, 730010, 730014, 730015, 750001, 750002 | 11 | 73 | 4,008,147 | 1 |
| a539a1df | `long` beside evictions, and with blackouts and cuts in pools | 760001, 760002, 760011, 760012, 760021 | 5 | 38 | 1,593,278 | 1 |
| 0bb85cde | `uneven`; `long`; `arrivals`; blackouts and a cut in watched pools | 710021, 710024, 720022, 730020, 730021, 770001, 770011 | 7 | 36 | 2,858,091 | 3 |
| All |  |  | 33 | 206 | 12,161,064 | 9 |

| Alarm | Cause |
|---|---|
| `progress` and `dead-sender`, 730002 | The product: [a warned machine's shards crossed the slow link](../tests/open/drain_copies_through_slow_link.sh), and it had not left after 53 s. The check gave up before it had noted that machine's rank as dead |
| `deadline`, 770001 and 770011; `lock-timeout`, 770001 | The product: [the late error of a rank that nobody hears](../tests/open/unheard_call_outlasts_timeout.sh). The blackouts cost no rank |
| `progress`, 730003, 730005, 740002 and 750002 | The first version of the faults, which wanted rounds to end on the slow link. Calls were being answered |
| `progress`, 710024 and 760021 | Probably the load, since builds or other tests shared the cores. After the deaths the ranks took 48 and 41 s to read all that the dead had written, and then went on. Neither was run again |

### The runs

| Commit | What it changes | Jobs | Faults | Calls | Jobs with alarms |
|---|---|--:|--:|--:|--:|
| e586ab23 | | 23 | 473 | 11,428,920 | 0 |
| c2e2fe5a | No rumours on a path that moves no data | 71 | 1,649 | 30,155,600 | 4 |
| 83dbc953 | Vouchers for sealed gets; errors of inputs | 44 | 839 | 18,443,292 | 4 |
| 86877f89 | Only the journal | 9 | 267 | 5,738,600 | 0 |
| b93c313a | Errors of inputs in a named folder | 10 | 148 | 4,375,798 | 1 |
| 4394bb9c | One line of `einsum` | 38 | 946 | 13,928,819 | 4 |
| fbf075c8 | One line about a save's folder | 38 | 1,966 | 15,775,108 | 5 |
| b6993468 | The rule for sealed gets, unsealing after a node's failure, and the fold, among others | 33 | 1,331 | 15,618,826 | 2 |
| 3cdeb43a | Encryption, firm seals, witnesses, the empty fence, and marks in the event log | 88 | 2,327 | 35,600,514 | 6 |
| All | | 354 | 9,946 | 151,065,477 | 26 |

Only the jobs of 3cdeb43a ran the agents and library of that day. A restart counts as a fault, and so does each short fault of a storm. The load of `long` always has sealed gets.
The simulator, the fuzzers and the planted bugs were not part of these runs.

#### The runs at 3cdeb43a

| Run | Seeds | Jobs | With delay | Faults | Calls | Jobs with alarms |
|---|---|--:|--:|--:|--:|--:|
| `long` | 18 of 610002 to 610074 | 18 | 9 | 180 | 8,341,062 | 1 |
| `long`, aimed | 610004, 610016, 610021, 610033, 610038, 610050, 610055, 610067, 610072 | 9 | 9 | 99 | 4,675,079 | 0 |
| `long`, without ipsec-mb | 610010, 610027, 610044, 610061 | 4 | 0 | 39 | 1,562,423 | 0 |
| `long --watched-pools` | 9 of 610001 to 610069; 620001, 620002, 620004 | 12 | 4 | 120 | 5,222,751 | 0 |
| `long --large-machines` | 610007, 610024, 610041, 610058, 610075 | 5 | 5 | 69 | 1,341,718 | 0 |
| `arrivals` | 13 of 610003 to 610071 | 13 | 9 | 130 | 3,053,154 | 0 |
| `storms` | 610005, 610013, 610022, 610030, 610039, 610047, 610056, 610064, 610073 | 9 | 4 | 1,496 | 5,533,043 | 3 |
| `contractions` | 610012, 610029, 610046, 610063 | 4 | 0 | 35 | 7,007 | 0 |
| `uneven` | 610014, 610031, 610048, 610065 | 4 | 0 | 40 | 2,031,091 | 0 |
| `known`, with `--seed` 631028, and then 632000 to 640000 by thousands | 631056, 632013, 633024, 634029, 635025, 636010, 637018, 638005, 639030, 640016 | 10 | 8 | 119 | 3,833,186 | 2 |

The delay was `--delay-ms 2 --jitter-ms 1`. `--faults` and `--per-job` were 8, but 10 in `arrivals` and 6 in `contractions`; the three jobs from 620001 had only `cut_in_pool`, eight times.
An aimed job began with damaged bytes, a fault at an unsealing, a failover that was held up and a rank's death; or with a pause, two cuts, a fault in a drain and a machine's loss.

All were encrypted, and judged 10,350 firm seals that ended, 942 that were kept, 148,612 firmly sealed gets in a fault, and 254 newcomers.
Witnesses (P134) and the empty fence (P135) are the default paths, and the rules for data judge them. But no record says which path a call took, and no fault freezes a clock.
Not run: FIPS mode or machines that differ in cipher (P136), P137, P140's refusals, and P141. No fault was aimed at P138.

##### Aimed at ranks that end unheard

No rank ended unheard in those jobs. So three more struck just as a watched pool began whose load was not resting, with the shapes of the short runs.

| Fault, with a timeout of 2 s | What happened |
|---|---|
| An agent is paused for 4.8 s, twice | Its three ranks end each time, as P86 says and P36 does not. The survivors' results are right |
| A machine is cut off for 4.8 s, twice | The same |
| A blackout | All 12 ranks end, and the job's memory is lost. That is [since mended](bugs/pool_ends_well_with_wrong_shared_value.md#ending-the-rank-only-once-it-is-lost) |

#### At b6993468

| Run | Seeds | Jobs | Faults | Calls | Jobs with alarms |
|---|---|--:|--:|--:|--:|
| `long` | 540005, 540012, 540019, 540026 | 4 | 41 | 1,760,956 | 0 |
| `long`, aimed | 540000, 540006, 540007, 540013, 540014, 540020, 540021, 540027, 540028 | 9 | 137 | 4,930,428 | 1 |
| `long --mode local`, aimed | 540001, 540008, 540015, 540022, 540029 | 5 | 76 | 1,214,531 | 0 |
| `arrivals` | 540002, 540009, 540016, 540023, 540030 | 5 | 60 | 1,625,953 | 0 |
| `uneven` | 540004, 540011, 540018, 540025, 540032 | 5 | 46 | 3,996,969 | 0 |
| `storms` | 540003, 540010, 540017, 540024, 540031 | 5 | 971 | 2,089,989 | 1 |

`--faults` and `--per-job` were 10, but 12 in `arrivals`. An aimed job began with a drain, the loss of a node or machine, and three faults in drains, phases or pools,
with `trouble_at_unseal` once before the loss and three times after it.

#### At fbf075c8

| Run | Seeds | Jobs | Faults | Calls | Jobs with alarms |
|---|---|--:|--:|--:|--:|
| `long`, five rarely drawn faults first | 510000, 510003, 510007, 510012, 510015, 510019, 510024, 510027, 510031, 510036 | 10 | 90 | 4,603,930 | 1 |
| `long`, nodes 80 to 95% full | 513011, 513023, 513035 | 3 | 34 | 861,870 | 0 |
| `long --large-machines` | 510009, 510021, 510033 | 3 | 38 | 633,373 | 2 |
| `arrivals` | 510011, 510023, 510035 | 3 | 36 | 719,556 | 0 |
| `uneven` | 510004, 510016, 510028 | 3 | 26 | 3,081,173 | 0 |
| `contractions` | 510002, 510014, 510026 | 3 | 37 | 5,219 | 0 |
| `known --seed` 521000, 522200 and 523400 | 521005, 522202, 523406 | 3 | 19 | 356,264 | 0 |
| `storms` | 510013, 510037, 511009, 511177 | 4 | 646 | 2,674,996 | 2 |
| `storms --large-machines` | 510005, 510017, 510029 | 3 | 523 | 1,366,204 | 0 |
| `storms --mode local` | 510008, 510020, 510032 | 3 | 517 | 1,472,523 | 0 |

`--faults` and `--per-job` of `long` were 8, but 10 on full nodes.

A separate load, which is not in the repository, allocated, filled and freed segments on nodes that were 50 to 90% full. Its 17 jobs had 740 faults and 38,045 allocations,
and broke none of P10, P13, P34 and P37. It left P25 undecided: 1,290 of 79,214 waits ended late, by up to 63 ms, which at this load cannot be told from scheduling.

#### At e586ab23 to 4394bb9c

| Run | Seeds | Jobs | Faults | Calls | Jobs with alarms |
|---|---|--:|--:|--:|--:|
| `long` | 410001 to 410030 | 30 | 479 | 18,556,931 | 1 |
| `long --watched-pools` | 420001 to 420019 | 19 | 278 | 12,112,506 | 4 |
| `long --large-machines` | 430001 to 430010 | 10 | 158 | 3,301,236 | 2 |
| `long --mode local` | 440001 to 440010 | 10 | 162 | 4,222,022 | 0 |
| `long`, half-failures first | 490001 to 490010 | 10 | 146 | 8,533,960 | 0 |
| `long --large-machines`, half-failures first | 495001 to 495009 | 9 | 102 | 2,368,186 | 0 |
| `arrivals` | 450001 to 450049 | 49 | 784 | 18,689,839 | 1 |
| `uneven` | 460001 to 460009 | 9 | 85 | 4,668,451 | 0 |
| `contractions` | 470001 to 470011 | 11 | 191 | 50,974 | 0 |
| `known --seed 500001` | 28 of its 32 | 28 | 200 | 6,438,322 | 2 |
| `storms` | 480001 to 480010 | 10 | 1,737 | 5,128,602 | 3 |

`--faults` and `--per-job` were 14, but 16 in `arrivals` and 12 on large machines.
With half-failures first they were 10, and 6 on large machines. Those jobs began with lost large packets, pauses, and an expulsion for a half-failure.
On small machines they also had stuck lanes, exhausted descriptors and faults at an unsealing.

### The alarms of those runs

| Where | What happened | Cause |
|---|---|---|
| `sealed-prompt`, 420010 | On two nodes, one of them cut off, a sealed get of memory that was already lost gave `FERRY_ERR_LOST` only after a timeout | The product. Such a get waits behind its rank's deferred writes |
| `deadline`, 410019 | Four calls took up to 11.7 s to give a timeout of 6 s, after both holders of some memory had lost power | The product. A failover probably restarts the wait for buffers. Three shorter runs of that seed did not show it |
| `repair`, 410019 and 500025 | Shards whose holders had both lost power stayed at risk between two orders of `ferry drain --gone` | The rule: they had no copy to repair from. But an order takes about 6 s, where 9c759a98 took under one |
| `carry-on`, 420006 | On two nodes, gets waited for 5 s when the store went just after a pause | A [known issue](../docs/known-issues.md) |
| `needless-timeout`, 430005, 430008, 510009 and 510033 | On the last machine, gets timed out during twice `FERRY_EXPEL` | A known issue: they wait behind their own rank's held writes |
| `progress`, 420009 and 420013 | A machine that was cut off from the store alone was not expelled | The fault. `expel_by_cutting_off_store` heals as soon as the job makes progress, which it does throughout. It fails on 9c759a98 too. A longer cut got the machine expelled after about 45 s, without an alarm |
| `lock-timeout`, 480007 | A lock took 10.1 s to give a timeout of 6 s | Probably the rule. It ended 6 s after a cut had healed, when it could first see a new holder |
| `needless-timeout`, 500004 | The last of three machines waited for twice `FERRY_EXPEL` | The rule, which allows that of a last machine. It took this one for given up, since its link had flapped |
| `deadline`, 480010 and 510037 | In a storm, an access with a timeout of 2 s took 5.1 s to give the right bytes, and another 5.6 s to time out | The rule, most probably also in 480010. The target kept answering, and `ferry.h` counts from its last answer. The rule allows 3 s for all such progress |
| `unprotected`, 480009 | On nodes that were 90% full, calls gave `FERRY_ERR_UNPROTECTED` from two crashes until the job ended, 5 s after both nodes were back | The warning was true: both copies of one shard were on one machine, which the rule does not look at. They [can stay there](../tests/open/full_nodes_keep_mirror_on_own_machine.sh), a known issue, if no node has room for the third copy that a move needs |
| `unreported`, 450015 | The job's next collective gave `FERRY_OK` after a death | The rule. A group of all ranks had just reported that death to every survivor |
| `needless-timeout`, 511009 | In a storm, calls to the ranks of a machine without power timed out until it was expelled, after 35 s with a `FERRY_EXPEL` of 30 s | Probably known issues: cuts delay an expulsion, and calls wait behind their rank's writes to that machine's unmirrored memory |
| `progress`, 510036 | On two nodes with links of 50 Mbit/s, two rounds did not end in the time allowed | The rule, or slowness. Calls and collectives went on throughout, but one `ferry_accumulate_end` took 23 s |
| `needless-timeout`, 540007 | While memory returned after a pause, a lock gave up after its timeout of 0.75 s, and named a holder that had had the mutex for 0.3 s by the record | Probably the rule, which counts a hold from the return of the holder's lock. Calls took up to 1.7 s then, so every attempt may have found that holder. The seed did not show it again, on this commit or on fbf075c8 |
| `deadline`, 540031 | In a storm with a crash, two unlocks took 9.5 s with a timeout of 6 s, and succeeded | Probably the rule, as in 510037. Their ranks' other calls were answered throughout. Which answers the unlocks waited for is not in the record |
| `needless-timeout` and `deadline`, 610005 | On nodes that were 90% full, calls to the memory of a machine without power timed out for 60 s, with a `FERRY_EXPEL` of 30 s | The rule allows one `FERRY_EXPEL`. One neighbour had been restarted empty and both had just been cut off, for which [two are documented](../docs/faults.md). That gets wait meanwhile on full nodes is a known issue |
| `lock-timeout`, 610005 | A lock gave up 11.9 s after the holder had taken the mutex, with a timeout of 6 s | As in 480007. Its rank had no answer from that memory for the first 5.8 s, and gave up 6.1 s after it could see the new holder |
| `repair`, 610036 and 633024 | A shard whose holders had both lost power stayed at risk between two orders of `ferry drain --gone` | The rule, as in 410019 |
| `deadline`, 610039 | In a storm, calls took up to 5.4 s with a timeout of 2 s | The rule, as in 510037. For the rank that was looked at, both targets answered other requests midway |
| `lock-timeout`, 610064 | In a storm, a lock took 5.02 s to give a timeout of 2 s, where the rule allows 5 | Not established. Its node was paused just before the timeout, its target was then cut off from it, and it ended one timeout after the pause |
| `needless-timeout`, 639030 | Three locks gave up after just their timeout of 6 s, though neither of two holds covered that | The rule. One rank had both holds, with 5 ms between them, so every attempt found that rank, as `ferry.h` allows. The rule lets a second hold count only 3 s back |

The rule [`unreported`](bugs/check_overlooks_group_of_all_ranks.md) and the fault [`expel_by_cutting_off_store`](bugs/check_heals_store_cut_too_soon.md) have since been mended. The other rules and faults have not been changed for these. 19 jobs showed the known `held-gets`, which fails none.
An earlier run, `long` 2002, has the returning node that receives more than it holds.

## At `a403c81a` and `e71f5139`

[The results](../check/RESULTS.md) have the counts: 88 jobs and 3,479 faults on eight cores, without a wrong value.

- Six jobs at once filled those cores, and by a mistake thirteen ran for some minutes. That gave no more faults a minute: 15 jobs gave up on `progress`, several before their first fault. One job for two cores is a better bound.
- A job of 16 machines made 4.75 million calls, and took longer to judge than to run.
- `flush_without_mirror` shows only if a primary dies with a write that its mirror lacks, since gets wait for the mirror. Delay on the links widens that window. The early fence needs no fault.
- The first three scenarios for [the passing strain](bugs/passing_strain_excuses_for_good.md) passed, since they had one node a machine.
- A further batch of the simulator's seeds is not counted, since it ran on a build that still had the trial bound on strain. There `SIM_SLOW_LINKS=1 SIM_LARGE_SHARDS=1` with seed 411201029 gave "rank 0 failed for another's fault", which was not traced.
