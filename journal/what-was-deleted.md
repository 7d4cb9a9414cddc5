# What was deleted

This tells of a reading of all of `src/` at 35,096 lines, and then of [what went after the release `a449618c`](#since-the-release-a449618c).

**Problem.** `src/` had grown to 35,096 lines, against a goal of 32,400. Denser code, fewer comments, and dropping what users
had asked for were all ruled out. So each folder was read from end to end, as a newcomer would read it.

## The launcher, the tools, the store, libarmci and base

The aim here was 1,500 lines. **About 200 went,** and 19 came into other folders.

| Folder | Lines before | Lines after |
|---|---|---|
| `src/store` | 2,162 | 2,083 |
| `src/launcher` | 2,151 | 2,062 |
| `src/cli` | 933 | 896 |
| `src/inspect` | 2,218 | 2,193 |
| `src/armci` | 2,064 | 2,064 |
| `src/base` | 1,074 | 1,102 |
| All | 10,602 | 10,400 |

**What went,** with the net change in all of `src/`:

| What | Lines | Why |
|---|---|---|
| The second way for machines to meet | 45 | A folder and etcd each had their own copy of one protocol, down to the messages. Now there is `store/meeting.h`, and two places that only keep its notes. |
| The launcher's option to bind nodes to cores | 69 | It helped only where many nodes are packed on one machine, which is done for measuring, and no benchmark used it. [binding](binding.md) has the figures. |
| Second copies of small things | 72 | Reading a file, listing a folder, the host's name, a list of ranks, and starting a program for `ferry bench`. |

The two meetings had drifted apart. In etcd, a launcher that gave up could be started again while machine 0 waited. In a
folder, it would have been refused as a second launcher with the same number. Both now do the former. After a refusal, machine 0
waits until the others have read it, where in etcd it used to sleep for 2 s.

**The wrong guess** was that code written this fast would be full of leftovers. A count of the uses of every name in these
folders' headers found no dead function. A search for repeated runs of six lines found none that were the same to the letter, in
all of `src/`. The weight is features.

**What was considered and kept:**

| What | Why it stays |
|---|---|
| `FERRY_MERGE`, `FERRY_PHASE_NODES` | They answer no user's question. But fault tests and the simulator need them to force each route, and `ferry bench` gives the gain from merging. Each is read in one to three lines. |
| `FERRY_PACK`, `FERRY_DIRECT_GETS`, `FERRY_LANES`, `FERRY_STAGING`, `FERRY_CACHE`, `FERRY_MIRROR_WIDTH` | Each overrides a guess about the machine, and tests need them to reach rare states. No code exists only for them. |
| `FERRY_SHED` | An operator must be able to stop a job from moving its memory by itself. |
| `--interface` and `--port`, beside the settings of those names | A job under MPI has no command line of ours. The options cost eight lines. |
| The embedded store, beside etcd | One machine, MPI, and clusters without etcd all need it. |
| Status as text, as JSON, as a screen and for Prometheus | They share one snapshot and one diagnosis. What is left of each is its format. |
| The observers' own protocol (`inspect/inquiry.h`) | HTTP would be shorter, but its library is optional, and `ferry status` is not. |
| The log server's loop, beside `net/acceptor.h` | That one admits agents by name and hands their sockets on. Serving both would take about as many lines as it saved. |
| The thread of the log in memory | Without it, a listener would be called under the lock of whoever appends, and `MovableLog` takes that lock again. |
| Slabs, meetings in shared memory, and misaligned accumulates in libarmci | The first two are its speed under NWChem. ARMCI-MPI accepts the third, so programs may rely on it. |
| Every file in `scripts/` | Each builds, demonstrates, or gives a result that the documents cite. |

## The library, the node's memory, the wire and the core

The aim here was 1,400 lines. **272 went,** net of 49 that were added for assertions. The last column leaves out the fixes and features
that landed in these folders meanwhile.

| Folder | Lines before | Lines after |
|---|---|---|
| `src/lib` | 8,683 | 8,503 |
| `src/memory` | 3,669 | 3,649 |
| `src/wire` | 971 | 920 |
| `src/core` | 8,188 | 8,158 |
| `src/agent` | 1,019 | 1,019 |

Nine more lines came into `src/base`, for reading a list from a payload.

**What went** was nearly all a second way of doing something:

| What | Now |
|---|---|
| A class that rebuilt a patch around a private copy, for transfers that overlap themselves | The patch says that its rows are packed, and is cut as ever. |
| Two kinds of map for what is in flight to each target, with two answers to a lack of memory | One, `lib/node/counts.h`, which takes its memory at the start. |
| Two moments at which an atomic's old value was stored, and a call that switched between them | Only waiting for its request, or testing it, stores it. |
| Two copies of resuming an atomic that had timed out | `Rma::atomic`, for mutexes and pools. |
| A name in every message | Only the simulator's traces read it, and they use the name of the type. |
| The same four members and their constructor in nine parts of the conductor | `core/conductor_part.h`. |
| A route that only forwarded two calls; four loops over an action's rows; several over lists, holders and failed ranks | One of each. |

None of this was timed. A relayed write now updates two small maps where it updated one.

**What was considered and kept.** Every larger mechanism had a figure or a promise behind it.

| What | Why it stays |
|---|---|
| Gets on a rank's own socket, the largest optional part | They halve the latency of a small get, and give `libarmci` a fifth to a third ([direct-gets](direct-gets.md)). |
| Lent replies, with their kept checksums | Halcyon at 16×16 gained a fifth with them ([lending-replies](lending-replies.md)). The checksums' own share was not measured. |
| Reading a mirror on the rank's own node | With gets from either copy, it took a third of the bytes off a job of two nodes ([either-copy](either-copy.md)). |
| Tables of sizes at 4 bytes a rank | They halve what a node's shared memory grows by at 256 nodes ([scale-one-machine](scale-one-machine.md)). |
| Receipts in a job of one node, and saving the old bytes inside the adding loop | Otherwise each write costs a copy and a lane's time. A plain copy beforehand cost 3 to 19% ([task-pools](task-pools.md)). |
| Deferred writes, and their file when addresses are short | A write must be accepted whole and return in time, even under `ulimit` ([large-writes](large-writes.md)). |
| Shared fetches in the stream, beside those of `SealedGets` | Sealed unmirrored memory has no others. |
| Probing a silent peer, beside the trials of paths | It finds a forgotten connection in a fraction of a lease, and a trial begins only after about a whole one. |
| A default for each message's `handling` and `is_valid` | It would save about 20 lines, but a misspelt name would then turn a check off. |

The search for repeated lines found one true copy in the tests, a load shared by two fault tests, and none in the bindings. Their
likenesses are signatures that Fortran makes us spell out.

**Assertions.** `core/` had 22 lines of them, and has 52. The new ones say what a placement must be after any event, that epochs never go
back, that nothing is confirmed beyond what is applied, that each queue's weight is zero exactly when it is empty, and that no loan
outlives a recall. A wrong one in the view would stop every agent at once, so those were also tried on 1.8 million random events
that took effect. 20,000 seeds of the simulator pass. The best invariant, that a primary's copy has no absent block, is not
asserted: a peer's bad message could break it, and bad input must never stop an agent.

## Names

`src/base` now has a folder for each subject. The files about who is alive are named for their jobs, and those in `core` lie
together. Older pages of this journal may use the old names.

| Was | Is |
|---|---|
| checkup | `core/liveness/watchdog.h` |
| paths | `core/liveness/path_monitor.h` |
| trials | `core/liveness/path_prober.h` |
| strays | `core/liveness/store_monitor.h` |
| vigil | `agent/orphan_detector.h` |
| witness | `memory/node/liveness_lock.h` |

## Since the release `a449618c`

Each new design was to replace something. 5,128 lines of `src/` went and 11,321 came, counting changed lines in both. So **it grew by 9%, from 65,999 lines to 72,192** at `a403c81a`.

| What went | In its place | Lines that the commit took out of `src/`, and put in |
|---|---|---|
| Deals, laggards, link tests and their meters | [Eviction](eviction.md) | 1,285 and 813, in `0b2b4ad9` |
| Guessing a job's inputs from its command and by inotify | [Declared inputs](declared-inputs.md) | 791 and 842, in `f4636b1c` |
| OpenSSL's record layer | [One channel, with records of ferry's own](records.md) | 561 and 1,154, in `8c9bbbb5` |
| [Lent replies](lending-replies.md), and the lanes' kept copies | Nothing | 436 and 42, in `722210d9` |
| The backlog of tasks that run ahead | [Parking](parking.md), with held sums | 392 and 1,135, in `00f2f180` |
| Stores in place in mirrored memory, and fetching bytes back after a death. `FERRY_WRITE_IN_PLACE` followed | [A copy, or a refusal](bugs/atomic_keeps_dead_ranks_store.md) | 333 and 94, in `4869b3bf` |
| [An AES-GCM of our own](vector-gcm.md), which was never released | A library's | 321 and 6, in `0efa398e` |
| Dummy gets, and gets that the lane held | [Tickets](tickets.md) | 117 and 312, in `2b2dbd58` |
| Right of way, by which requests waited for other shards' repairs | [An order of repairs](shards-for-sums.md) | A header of 43 lines, and its uses |

| Folder | Then | Now | Folder | Then | Now |
|---|--:|--:|---|--:|--:|
| `lib` | 20,046 | 23,720 | `inspect` | 2,654 | 3,301 |
| `core` | 13,959 | 13,819 | `agent` | 2,188 | 2,510 |
| `launcher` | 7,006 | 6,814 | `armci` | 2,329 | 2,454 |
| `memory` | 5,292 | 6,014 | `base` | 1,931 | 2,322 |
| `store` | 4,577 | 4,645 | `cli` | 1,580 | 1,665 |
| `net` | 3,295 | 3,795 | `wire` | 1,127 | 1,118 |

`core`, `wire` and `launcher` shrank, and three fifths of the growth is in the library.

**A search for repeated code** found no run of six lines that is the same to the letter, and 14 pairs of the same shape. Those are includes, members, tables and the frame of a command, as in
`cli/profile.cpp` and `cli/status.cpp`, whose options and work differ. Twelve pairs share four or five lines, such as the checks with which two calls begin. None was merged, since a shared function would be no shorter.
