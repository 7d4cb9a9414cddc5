# The simulator, the Spin models and the fuzzers

## The problem

The bugs that matter in a failover protocol need three or four things to go wrong within microseconds. Real processes
meet such moments rarely and never twice. The core does no I/O so that a whole job can be run in one thread instead.

## What the simulator covers

`tests/sim` runs the shipped `Conductor`, `Lane`, `View`, `DirectPath` and `Cache` on 2 to 6 nodes, and on 10 to 12 in one
run of 40, since only then has a collective's tree three levels. Windows and quotas go down to one byte.

- **Ranks** accumulate (merged, strided, across two stripes), put, get, run all three atomics, store through direct
  accesses, allocate, free, seal and reduce, in groups too. They can be paused or killed at ten points of the direct path.
- **Faults:** resets that lose any suffix and that one end may not notice; slow links; one-way and two-way cuts; pauses of
  nodes, threads and ranks; deaths of ranks, agents and machines, reported or not; empty restarts; 5% clock drift; a log
  that lags, is down and appends twice; mirrors without room. Each run draws about a third of these kinds, and most faults
  wait for a moment such as a change of view.
- **Checks:** every write has an identity in the bytes, so each read says which writes it holds and how often. Exactly
  once; nothing confirmed or seen is missing later; each rank's order; atomics form one chain; nothing appears from a
  reported rank; survivors agree on every collective; `LOST` only when all holders have failed; short faults expel
  nobody; a fault on one node costs no mirrored memory and no other node. Then everything heals, and the job must finish
  with every shard home, mirrored, and equal to its mirror.

A thread runs only when it asked to or was woken, so a lost wake-up shows as a hang.

**Not covered:** the agent's shell, and libferry [outside pools](#the-shipped-library-with-threads), whose rules the rig repeats by hand; a thread that stops in the middle
of a call into the core; the ordering of memory between processors; floating-point sums; tables of sizes. Faults that
never heal are covered only by scenarios, which is how bug 10 got past the random runs.

At `21d718c`, seeds 1 to 1,000,000 passed in 660 s on 8 processes of a saturated machine: 108 million writes, 199 million
reads, 6.6 million failovers and 974,117 failures of ranks or nodes. When the machine was quiet, one core ran about 400
seeds a second. Each test run takes 5,000. The same seeds passed again at `58d0db0`, a third of them without datagrams: 109 million
writes, 201 million reads, 4.2 million failovers and 954,840 failures. The code that it runs has not changed since.

## What it found

Each has a scenario in `regressions_test.cpp`, except the eleventh.

| | Bug | Found by |
|---|---|---|
| 1 | An agent that was restarted before the job began was given shards that it never filled, and aborted. | The first 2,000 seeds |
| 2 | If node 0 failed before anybody had joined, the job ran with default rules: a 2 s lease and one lane. | The first 60,000 |
| 3 | Survivors disagreed about a collective. A root whose only rank had died still handed out its outcome, after the others had decided afresh. | One of the first 60,000 |
| 4 | A paused rank locked a gate that was no longer in use, and died. Nobody freed the lock, and the gate's next shard never served. | The first 60,000 |
| 5 | A stale read. A restarted mirror did not know that its predecessor had taken a shard, and granted a lease to a node whose lane had not heard either. | Reading, then a scenario |
| 6 | A stale read. On an expelled node, a get joined a fetch from before the others unsealed the segment. | Reading, then a scenario |
| 7 | A restarted agent's lease was not waited out if its predecessor had never joined. | Reading, then a scenario |
| 8 | Two nodes that lost touch each kept some shards alone. Expelling either then lost mirrored memory, with no crash at all. Now the first to go on alone gets them all. | Reading, then 24 of 6,000 seeds once single faults were checked |
| 9 | A copy that a dead rank had damaged during a repair answered gets until the lane's next poll. | Reading, then a scenario |
| 10 | A healthy shard was sent home to a node that could not reach the log, and served nothing until it could. | A scenario written for something else |
| 11 | A definition refused for lack of room dropped the slot's old segment on the primary only. | Reading |
| 12 | Two holders that could not hear each other took a shard back and forth for as long as its repair was unfinished: over 100 epochs in six leases. See [failover](failover.md). | A draft scenario with a one-way cut and a paused lane |
| 13 | Bug 8 again, if the two nodes met and lost touch once more. A copy whose repair had not ended did not count as an only copy. | Writing the second Spin model |
| 14 | And again. A node that had missed the end of a repair dropped that mirror without saying that it was out of touch, so the log let it go on alone as well. | That model |

We expected random runs to find nearly everything. Bugs 5 and 6 survived 30,000 seeds. A fault that stalls a node's
lanes, and ranks that only read, then reached bug 5 at seed 12,635.

## Whether it would notice

`scripts/sim-plants` builds in each planted bug. The first seeds that failed at `21d718c`:

| Planted bug | Seed | What was reported |
|---|---|---|
| `no_duplicate_filter` | 1 | A write was applied twice. |
| `flush_without_mirror` | 1 | The two copies of a shard differ. |
| `no_direct_lease_check` | 108 | A confirmed write is missing. |
| `repair_without_filter` | 7 | No progress: a seal never finishes. |

We also removed 27 safeguards by hand, one at a time. Random runs caught 18 within 20,000 seeds, and scenarios catch the
other 9; five of those scenarios were written because nothing had. They include the lazy cut-off of failed nodes and
withholding leases during a takeover, so the scenarios are no mere illustration. Two traps have no safeguard to remove:
mirrors keep no queue, and leases have a thread of their own.

Lent replies to sealed gets are reached, but random runs seldom put them to the test. 20,000 seeds passed without the
check that their reader is still a member; a scenario fails without it on all ten of its seeds. What the kernel does
with lent pages that are discarded is tested on the real one: see [lending](lending.md).

## The shipped library, with threads

The simulator's pools used to follow the steps of `lib/tasks` by hand, on one thread. So they could not show that a task counted
twice when one thread's sweep of receipts saw another's unmirrored claim. Now `--pools` runs libferry itself, through `ferry.h`.

| Where to cut | Why, or why not |
|---|---|
| Below `Pool`, with an imitated `Rma` | That bug lay in what the real shared-memory route lets a rank see. |
| A header for clocks, locks and thread-local storage | It touches every file that waits, and a global that is forgotten is silently shared by all ranks. |
| **Below libc** (the only one built) | `src` gains nothing, and the rig knows no type of the library's. The pools were rebuilt under it without a change to it. |

The library's sources are linked with `system_calls.cpp`, which redefines locks, futexes, clocks and the agent's socket. Each thread
is a fiber, and the library's static and thread-local variables are swapped in while it runs. `-fsanitize-coverage=trace-pc` puts a
call into each basic block, where a thread can lose its turn, and its rank be paused or killed. At the end every rank, dead or alive,
is told that it is expelled, and must return from all its calls and finalise. So LeakSanitizer has its say as well.

A rank has one to four threads, which give tasks back, stop and leave at random. Each accumulate adds a random term, so the sums
show any that is missing or repeated, and every status must have a cause. A seed takes about 25 ms, where the imitation took 5.
It ran on GCC 12 and clang 14, and under AddressSanitizer. A seed's story depends on the compiler.

**It found** a hang at seed 16,818. A node that damaged all but the smallest messages never got the sizes of an allocation among
eleven ranks. Paths were tried only for collective messages of 256 bytes or more, and are now from 96. The hand-written ranks never gathered sizes.

| Planted bug | First seed | What was reported |
|---|--:|---|
| `repair_without_receipts` | 18 | A task counted twice. |
| `claim_without_mirror`, the old bug's heir: a rank acts on a claim that is not yet mirrored | 291 | A task counted twice. |
| `window_without_fence` | 4,039 | A task did not count in full. |

**It did not find the old double count by itself.** On the pools of `d9f0e9b`, unchanged, the jobs with large pools and few ranks among
the first 832,000 seeds, which are an eighth of them, all passed; and so did the runs on four earlier versions of the load. Only the
counter's host can go wrong, and only after 4,096 receipts, if another of its threads has just replaced a much older task. A count
put into the sweep showed that state in 3 to 7 of 8,000 seeds. The node must then crash while the claim is lost and the sweep is not.
To aim at such moments, a thread that comes to code which is new to its rank, late in a run, waits until another thread sleeps; its node
may then be cut off from some others, and crash. That was not enough, nor was a sweep after every 4 receipts, in 13,000 seeds. Nor
was inviting the crash from inside that sweep, in 28,000. So something that the bug needs may never happen here; what, is open. With sweeps
that frequent, two seeds of the old code also ran out of time, and we did not find out why. Our first aimed crash was also useless: the cut ended with it, and the lost packets arrived.

**Not covered:** a rank's own sockets; accumulates of more than 1 KiB; sums that leave their range; a thread that stops inside
`memcpy` or a basic block.

## The Spin models

`model/failover.pml` has one shard, three nodes, one write, one failure with a restart, and views that lag by any amount.
It holds in 1,490,558 states with three changes of view, which is what the tests run, and in 17,008,903 with four. Each of
ten switches leaves out a safeguard and fails; one of them is bug 5. A first version let every lane lag behind its
conductor and did not finish in 100 s, so only the lane whose reads are checked does. The model checks safety only.

Those counts are from before it had a third copy. [`model/filling.pml`](background-repair.md) has what happens inside a repair.

`model/last_two.pml` has the rule that mends bug 8, which needs two shards. Two nodes lose touch and meet again any number
of times, on views and with proposals that lag by any amount, and then part for good. Whichever may expel the other must
by then serve everything. That holds in 4,690,613 states, and fails without each of four safeguards; two of them are
bugs 13 and 14. It assumes that both nodes reach the log long before an expulsion, and have room for every shard.

## The fuzzers

`tests/fuzz` runs the shipped code under AddressSanitizer and UBSan. The first three targets feed a real lane and conductor.
The others run the shell on Unix sockets in place of TCP, and check besides that nothing passes without an intact
signature, that a rank's own socket can only get, that a rank is let in only once, and that a link delivers exactly what was sent.
The table is all that an agent reads from a socket or a rank. It never speaks to etcd; its launcher does.

| Target | What it attacks |
|---|---|
| `wire` | A peer's bytes, through the decoder |
| `ops` | Ops and collective calls in shared memory |
| `events` | Events, into a view and a running agent; the time in a confirmation |
| `handshake` | The acceptor, the dialler and datagrams |
| `own_sockets` | A rank's own connection to a lane |
| `reception` | A rank's greeting and later requests |
| `log` | The event log's server and client |
| `links` | The links' own loop, in both directions: handshakes, messages cut anywhere, resets, full sockets, loans |
| `lifeline` | A whole agent with its threads: the launcher's lines, and what it does with a rank's request to dial |

At `21d718c` the first seven ran side by side for 1,376 s, on 9,452,694 inputs, and found nothing. That was 126 minutes of
processor time in all: 7 for `log`, which mostly waits, and about 20 for each of the others. At `58d0db0` all nine ran side by side for an hour. Eight found nothing, in 22.6 million inputs. `reception` failed after a
million, with a poller that never came to rest, and could not even save its input: the process had no descriptors left.
`receive_with_descriptors`, the rank's side of that socket, leaked those that came with a message of the wrong size.
That is fixed, and the target now checks for leaks after each input. Four copies of it then ran for 1,000 s each, on
8.2 million inputs, and found nothing. It also showed that an agent with no descriptor left
polls its ranks' socket without rest while a rank waits to be let in. That is not changed; the launcher checks the limit.

The first version found nothing in 30 s with the bounds check removed, because hardly any input was well formed. Now
most fields take a usual value three times in four, and the first three targets find that within 20 s. The other four
found each of seven removed checks within 7 s: four of signatures, one of the requests on a rank's own socket and two of greetings.

The last two targets and the confirmations came later, and found four faults within seconds. A configuration without
ranks, or for a node that had none, was read out of bounds. A fraction on the lifeline was converted with undefined
behaviour. A confirmation from the future overflowed the time until which a node counts itself a member. Only a broken
launcher could send any of them, and all are now refused. Afterwards `lifeline` and `events` ran for four minutes, on
56,254 and 177,580 inputs, and `links` for three, on 32,083. `links` caught four of five planted faults within 12 s. It
missed a lost single byte until it learnt to cut just before the end of a message, and then took 2 s.

**Not covered:** a lease or an expulsion time out of range in another agent's join; and a rank's wild stores outside its
ops, against which nothing is promised.
