# The journal

One page for each decision: the problem, the options with their figures, the choice, and what went wrong on the way.
A page tells what was known when it was written. [The architecture](../docs/internals/architecture.md) tells how things are now.
"The design" is the plan that was drawn up before the first line of code, and a "goal" is a figure that was set before the work began.
"A reviewer" or "somebody else" is a model that had not written the change.

## The decisions that shape ferry

| Question | Decision | Read |
|---|---|---|
| How does a write reach another node? | Through the node's own agent, so that connections grow with nodes and not with ranks | [relaying](relaying.md) |
| How does memory outlive a node? | It has a second copy, which takes over once a lease has run out | [failover](failover.md), [last-copies](last-copies.md) |
| Who decides who is alive? | One log of events, which the launchers remember in case its store forgets | [view-store](view-store.md), [recall](recall.md) |
| How does work outlive a node? | A pool runs a task again, and both copies keep a tally of what it has added | [task-pools](task-pools.md), [errors-in-tasks](errors-in-tasks.md) |
| How does a job get ranks back? | At entry points that the program names, and only with the inputs that it declares | [coming-back](coming-back.md), [declared-inputs](declared-inputs.md) |
| May a get trust its machine's clock? | No. It asks another machine, unless its seal is firm | [witnesses](witnesses.md), [tickets](tickets.md), [firm-seals](firm-seals.md) |
| What if one machine is slow? | Fences park late sums, its shards leave it, and some of its ranks rest | [uneven-machines](uneven-machines.md) |
| What if all add into one block? | Each node collects its own partial sum | [hot-blocks-at-scale](hot-blocks-at-scale.md) |
| Is traffic encrypted? | By default, in TLS records that ferry writes and a library's cipher | [encryption](encryption.md), [records](records.md) |
| What limits its speed? | On one machine the processor, and on many the links | [where-the-rest-goes](where-the-rest-goes.md), [where-time-goes](where-time-goes.md) |
| How is it checked? | The shipped protocol runs in a simulator, and recorded histories are held against each promise | [simulator](simulator.md), [independent-check](independent-check.md) |

## Every page

| Memory and the data path | |
|---|---|
| [addressing](addressing.md) | Addresses, and metadata that does not grow with the job |
| [mapping](mapping.md) | Mapping only what is in use, for `mlockall`, `ulimit -v` and `ulimit -f` |
| [locking](locking.md) | How ranks and the agent write to the same mirrored memory |
| [stalled-ranks](stalled-ranks.md) | Serving around a rank that is stopped inside a write |
| [buffers](buffers.md) | Who owns a payload, and until when |
| [large-writes](large-writes.md) | Writes that time out midway without memory, and writes that overlap their source |
| [routes](routes.md) | Choosing each operation's route in one place |
| [typed-wire](typed-wire.md) | A struct for each kind of message, and what a transport may know |
| [relaying](relaying.md) | Why remote writes go through the node's own agent |
| [cold-memory](cold-memory.md) | Allocating with all cores, when the host must first find the pages |
| [little-memory](little-memory.md) | Going home without a second copy, and finding room for mirrors |
| [memory-account](memory-account.md) | One account for a machine's memory |
| [allocation](allocation.md) | What allocating and freeing cost, and what of Halcyon's phases is ferry's |
| [signals](signals.md) | Signals and waits |

| Failures and repairs | |
|---|---|
| [failover](failover.md) | Leases, repairs, and cutting off a failed node |
| [background-repair](background-repair.md) | Serving while a shard is copied, cheap returns, and draining a node |
| [whole-blocks](whole-blocks.md) | Rebuilding the copy that is being made: whole or absent blocks, a keyed digest, and a pace for repairs |
| [last-copies](last-copies.md) | Keeping a copy that may be the last, a death in an access, moves without the store, and fair turns |
| [dormant-copies](dormant-copies.md) | Why a get waits for a paused node on full nodes, how its copy catches up, and room for unequal parts |
| [handover](handover.md) | Moves that never stop for the view store: serving until the event is seen, and news from agent to agent |
| [half-failures](half-failures.md) | Nodes that answer pings and move no data |
| [short-lease](short-lease.md) | Halving the default lease |
| [busy-links](busy-links.md) | Why full links caused failovers, and pings as datagrams |
| [overload](overload.md) | Dials in turns; telling a full link from a half-failure; what shedding's tests cost |
| [zones](zones.md) | Mirrors and keepers across zones, and why a node keeps 16 buddies |
| [killed-machine](killed-machine.md) | What proves that an agent has ended |
| [one-deadline](one-deadline.md) | One deadline for each call, and an end to the waits of collectives |
| [lives](lives.md) | A number is not a life |
| [news-of-failures](news-of-failures.md) | The news of failures is kept once |
| [repairs-first](repairs-first.md) | Where the stall after a lost machine goes; an even plan for new mirrors, and right of way |
| [after-a-loss](after-a-loss.md) | Where a loss's stall goes, and what gets wait for |
| [packets-of-a-loss](packets-of-a-loss.md) | The collapse was made of small packets |

| The event log and membership | |
|---|---|
| [view-store](view-store.md) | Agreeing through a log of events |
| [recall](recall.md) | Launchers ask each other what they know |
| [storms-among-launchers](storms-among-launchers.md) | Lateness causes no more notes |
| [introductions](introductions.md) | A launcher that nobody would ask introduces itself |
| [who-belongs](who-belongs.md) | Who belongs to a job |
| [secret-under-mpi](secret-under-mpi.md) | Handing out the secret under MPI |
| [leaving](leaving.md) | Warnings, machines that leave, and moving the log |
| [lifetimes](lifetimes.md) | Knowing that a node, a job or a group has ended |

| Pools, and ranks that come back | |
|---|---|
| [task-pools](task-pools.md) | Tasks that count exactly once, and a tally for each cell in place of sweeps and deposits; how every copy has room for them |
| [errors-in-tasks](errors-in-tasks.md) | A pool's sums are right, or its end says that they are not |
| [last-words](last-words.md) | A failed call of a rank that nobody hears |
| [room-for-tallies](room-for-tallies.md) | Room for tallies that does not grow with the job |
| [running-ahead](running-ahead.md) | Pools that run ahead of their fences |
| [preempted-tasks](preempted-tasks.md) | Which unfinished runs count against their task |
| [coming-back](coming-back.md) | How a new process takes a vacant rank: a member admits it, and holds its own arrival back |
| [entry-points](entry-points.md) | Two calls in the form of a save and its opening |
| [joining-a-pool](joining-a-pool.md) | How a newcomer joins an open pool |
| [declared-inputs](declared-inputs.md) | A job declares its inputs, in place of ferry's guessing them |
| [machines-that-come-and-go](machines-that-come-and-go.md) | How launchers start ranks again and find their numbers; what replacements cost |
| [hot-blocks-at-scale](hot-blocks-at-scale.md) | An accumulate-only phase against a merging tree |

| Slow machines | |
|---|---|
| [uneven-machines](uneven-machines.md) | No slow or lost machine should set the pace: all parts of that design, measured together. Start here for the next five |
| [shards-for-sums](shards-for-sums.md) | Shards for sums and for a pool's ledger; why default sums stay; the order of repairs |
| [parking](parking.md) | A fence parks a copy of what is late |
| [heirs-and-pools](heirs-and-pools.md) | What an heir reads of an open pool |
| [eviction](eviction.md) | A holder for which writes wait loses that shard, in place of deals, laggards and link tests |
| [resting](resting.md) | A slow node runs fewer ranks |
| [round-trips-of-a-claim](round-trips-of-a-claim.md) | What real machines showed: no room for parking, sums that waited for a slot, and the counter's place |

| Gets | |
|---|---|
| [firm-seals](firm-seals.md) | Sealed gets that need no voucher, and why that is safe |
| [witnesses](witnesses.md) | A remote get in one round trip though clocks are doubted |
| [tickets](tickets.md) | Local gets that share one question, in place of four mechanisms |
| [guesses](guesses.md) | Gets that carry a fingerprint of a kept copy |
| [cache](cache.md) | The cache of sealed segments |
| [either-copy](either-copy.md) | Gets of sealed memory from the mirror, without a lease |
| [direct-gets](direct-gets.md) | Gets that bypass the rank's own agent |
| [any-lane](any-lane.md) | Any lane answers a get |
| [getting-ahead](getting-ahead.md) | Which gets to start early |

| Bytes and encryption | |
|---|---|
| [encryption](encryption.md) | Encryption |
| [records](records.md) | Writing TLS's records ourselves, with a cipher that uses vector AES |
| [checksums](checksums.md) | Detecting damage in transit |
| [packing](packing.md) | Sending exact sums at the width that they need, and fills |
| [precision](precision.md) | A precision for read-only data |
| [bytes-of-an-operation](bytes-of-an-operation.md) | Where the bytes of an operation go, and a cache that uses spare memory |
| [lending](lending.md) | Sending payloads without copying them |
| [loans](loans.md) | Who owns a buffer that was lent to the network |
| [mirror-operations-or-bytes](mirror-operations-or-bytes.md) | Sending the mirror each accumulate, or an image of a hot block |
| [flow-control](flow-control.md) | Why 256 nodes stalled: budgets and grants, holders that refuse, and mirrors spread over machines |
| [full-links](full-links.md) | A window on gets, against more connections and quicker resends |

| Threads and small calls | |
|---|---|
| [crew](crew.md) | Who runs a lane |
| [engine](engine.md) | More lanes for wide nodes, and a pool of threads that was left out |
| [spinning](spinning.md) | When to poll and when to sleep |
| [polling-by-measure](polling-by-measure.md) | Polling only where measured waits and round trips are short |
| [full-nodes](full-nodes.md) | Sharing cores when there is a rank on every one |
| [binding](binding.md) | Keeping a node on its own cores, and why that is not the default |
| [epoll-or-io-uring](epoll-or-io-uring.md) | Why lanes stay on epoll |
| [riding-replies](riding-replies.md) | Half as many system calls for small requests |
| [crowds](crowds.md) | Crowds: many threads, many accesses, many rivals for a mutex |
| [collectives](collectives.md) | Collectives at MPI's speed |
| [small-transfers](small-transfers.md) | Many small transfers |
| [small-and-large](small-and-large.md) | A short path for writes within a node, the slices of threads that poll, and why large puts keep their bounce copy |
| [small-losses](small-losses.md) | The empty fence, `libarmci` within a node, and exact sums of one double and of a million |
| [plain-transfers](plain-transfers.md) | What the crew had cost plain transfers |

| Saves | |
|---|---|
| [saves](saves.md) | Restarting from disk, and a save that a crash cannot tear |
| [stored-saves](stored-saves.md) | Reading format 1 where it lies, and the empty mount point |
| [checkpoints](checkpoints.md) | Several arrays in one save, for a job of any size; removing only what ferry made |
| [pinned-folders](pinned-folders.md) | A save holds its folder open |

| Python, Fortran and Global Arrays | |
|---|---|
| [python-arrays](python-arrays.md) | One array over all ranks in Python, and installing with pip |
| [python-blocks](python-blocks.md) | A Python block owns its bytes, in place of a copy that passed for shared memory |
| [python-arithmetic](python-arithmetic.md) | Python arrays that compute through a crash, give NumPy's answer or raise, and how they compare with Dask |
| [python-tiles](python-tiles.md) | Tiles that take their own room, and small arrays that are cheap |
| [python-numpy](python-numpy.md) | NumPy's calls as tables over three mechanisms, and slices as operands |
| [python-einsum](python-einsum.md) | Contractions in one line |
| [python-linalg](python-linalg.md) | Cholesky and solves on pools, and two wrong answers of the first eigensolver |
| [own-work](own-work.md) | When a call on global arrays tells of a death |
| [python-speed](python-speed.md) | One round for a sum, rows that travel whole, why a loop keeps no idle arrays, and how far Python's arrays remain from mpi4py |
| [fortran-sections](fortran-sections.md) | Every kind of array section, and what gfortran makes of each |
| [armci](armci.md) | Global Arrays and NWChem, and starting under MPI |
| [slabs](slabs.md) | Making and freeing arrays of uneven sizes |
| [calls-without-a-group](calls-without-a-group.md) | Whether a call of `libarmci` means the default group or the world |
| [marks-on-mutexes](marks-on-mutexes.md) | How a waiter gets in behind a rank that locks again and again |
| [listing-open-bugs](listing-open-bugs.md) | Open bugs that only the journal named, and those too heavy for a test |
| [tamm](tamm.md) | TAMM on `libarmci`: what ComEx allows, Global Arrays by CMake, and times against MPI-PR |

| Running and watching a job | |
|---|---|
| [launcher](launcher.md) | Leaving no process behind |
| [queued-messages](queued-messages.md) | Why no thread that others depend on prints for itself |
| [what-users-type](what-users-type.md) | Numbers, unknown variables, Slurm's shells, and paths that look like URLs |
| [clusters-as-they-are](clusters-as-they-are.md) | Slurm with no set-up, Global Arrays 5.9, and older systems |
| [as-users-install-it](as-users-install-it.md) | ferry as users install it |
| [ranks-output](ranks-output.md) | Labelled lines, or a file for each rank |
| [counters](counters.md) | Reading a job from outside, and what that costs |
| [profile](profile.md) | What the profile times and keeps, and what it costs |

| Where the time goes | |
|---|---|
| [baseline](baseline.md) | The first version that ran, `ab4fde2`, for comparison |
| [final-figures](final-figures.md) | The runs behind the manual's figures, and each goal for speed with its figure |
| [where-time-goes](where-time-goes.md) | Measuring the phases, waits and last machines of a run of Halcyon, up to the full size, where the pool's counter is the next limit |
| [legs-of-a-request](legs-of-a-request.md) | The legs of a request, and what bounds each job |
| [cost-of-an-operation](cost-of-an-operation.md) | Twenty ideas for fewer packets and passes, each measured by lot within one run |
| [winning-back](winning-back.md) | Where the time goes with a cipher; polling, lanes, OCB, and batches that lost |
| [where-the-rest-goes](where-the-rest-goes.md) | The loss at 16×16, a claim's writes as one batch, and the roofline of each miss |
| [what-a-block-costs](what-a-block-costs.md) | Why lending did not show, what limits Halcyon and `libarmci`, and why a busy agent still polls |
| [shapes-against-peers](shapes-against-peers.md) | Why large puts now wait, what small writes and gets still pay for, and how much any runtime could gain on NWChem |
| [against-peers](against-peers.md) | Each goal for fewer copies, with its figure and its cause, and what has become slower |
| [transfer-shapes](transfer-shapes.md) | Every size against the peers: an alignment that slows copies, and lent replies, which were withdrawn |
| [call-times](call-times.md) | The table of calls and the comparison's rows at `6bee394d`, and how the floor became a roofline |
| [what-correctness-cost](what-correctness-cost.md) | The stalls and rates before and after those fixes |

| At scale | |
|---|---|
| [scale-one-machine](scale-one-machine.md) | What 4,096 ranks on one machine showed |
| [real-machines](real-machines.md) | Lanes, congestion control and the limit on slow links |
| [hot-logs](hot-logs.md) | Why 256 nodes still stalled: a starved log, first sums, and handshakes on full links |
| [second-round-at-scale](second-round-at-scale.md) | What `d9f0e9b` and the versions before it showed on 16 and 64 machines |
| [links-at-scale](links-at-scale.md) | Each goal on 16 and 64 machines, with its figure |
| [sixteen-machines](sixteen-machines.md) | The crew, the mended verdict and ranks that come back, on real machines |
| [full-size](full-size.md) | The first run at the full size, and the way there |

| Built, and taken out again | |
|---|---|
| [what-was-deleted](what-was-deleted.md) | What was taken out to make the code smaller, and what was kept |
| [slow-machines](slow-machines.md) | Telling a slow link from a busy one, and shedding its roles |
| [dealing](dealing.md) | Mirrors are dealt by the links' speeds |
| [laggards](laggards.md) | A node that lags far behind stops serving |
| [lending-replies](lending-replies.md) | Lending sealed replies again, from the one copy that a single thread writes |
| [vector-gcm](vector-gcm.md) | An AES-GCM of our own, what it gained, and why it did not stay |
| [moves-yield](moves-yield.md) | Moves that yield to the job gained nothing |

| Reviews | |
|---|---|
| [reviews](reviews.md) | What separate reviews of the code and the tests found |
| [records-review](records-review.md) | Somebody else's review of those records, with planted bugs and FIPS mode |
| [parking-review](parking-review.md) | Trying to break parking, and a gap in the history check |
| [shards-review](shards-review.md) | Trying to break the further shards |
| [eviction-review](eviction-review.md) | Trying to break eviction |
| [held-back-writes-review](held-back-writes-review.md) | A second reading of the writes that are held back for a slow link |
| [python-review](python-review.md) | What went wrong where the new Python calls meet |
| [restored-tests](restored-tests.md) | Tests that had become weaker |
| [reading-of-changed-tests](reading-of-changed-tests.md) | A reading of the tests and promises that changed |

| Checking | |
|---|---|
| [halcyon-check](halcyon-check.md) | Checking every element of a large result cheaply |
| [real-process-tests](real-process-tests.md) | Stopping and killing real processes at the right moment |
| [simulator](simulator.md) | The simulator, the Spin models and the fuzzers |
| [mixed-loads](mixed-loads.md) | Loads that mix everything on the same words, a bound on a lane's turn, and a stricter audit of losses |
| [independent-check](independent-check.md) | Recorded histories under faults, checked against each promise |
| [final-check](final-check.md) | Old examples and saves, other codes, fresh installations and the fuzzers, on the last code |
| [rig](rig.md) | One rig for machines on one machine, the figures of `6bee394d` on it, and the collapse |
| [ci-time](ci-time.md) | One pool of tests for all flavours |
| [dependable-ci](dependable-ci.md) | Tests that can run beside themselves, two phases, and stress for new ones |
| [linters](linters.md) | Which files are linted, and with which checks |
| [bugs](bugs/README.md) | One page for each bug since `fb4f3ef`, mended or open |
| [mended-before-6bee394d](mended-before-6bee394d.md) | Those fixes as users saw them |
| [eviction-histories](eviction-histories.md) | Recorded histories beside evictions |
