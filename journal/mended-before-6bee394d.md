# What was mended between 0.1.0 and 6bee394d

The fixes as users saw them, by subject. [Each bug has a page](bugs/README.md).

## Flushes, fences and copies

- `ferry status`, `top` and `metrics` count the memory of failed ranks, and count no copy on a silent node. `ferry status --json`
  lists the shards with one copy in `unprotected_ranks`.
- A flush or a fence waits for a copy that is lost while it waits, and for a silent holder of confirmed writes that none has covered yet.
- If a write is lost before anything has covered it, the first flush, fence, collective or end of a pool that does gives
  `FERRY_ERR_LOST`. That holds for unmirrored memory too.
- If a collective or an unlock is refused, what its fence found is kept for the next flush of that target.
- A get into a registered buffer that is given up, or times out, no longer wipes its pages, which may hold another get's data.
- A fence that has timed out on a silent holder does not hold up its rank's gets.
- A flush treats an atomic that was not asked for its old value like a put: it waits for a silent holder, and reports a loss.
- `FERRY_ERR_UNPROTECTED` comes only when no mirror can be had by waiting. Writes wait for room that a move holds, for two more
  tries of a copy that has failed despite room, and for five leases if a machine is full.
- Memory gets no mirror on its own machine while its copy on another is only silent. A mirror leaves its primary's machine when it can.
- A move asks the view store before it gives up a mirror, and that mirror keeps its copy until the primary releases it. There
  are two new kinds of event for that.
- Writers that outrun the new copy of a shard that is moving are slowed down, so that a busy node can be drained.
- A new mirror that has lost the view store is replaced.
- Gets pass other ranks' writes that wait for a second copy, and need no view store once the other holder answers again.
- A node that returns while a rank has an access open reuses that rank's other segments, and the pages around that access.
- An allocation no longer takes memory that was set aside for a repair, and waits for copies that are going home.
- `ferry_free` and a refused allocation return only once every part is gone.
- On two nodes or full ones, a write that was under way at a pause holds up only the gets of its own 8-byte words.

## Values and order

- The members of a group get one outcome from a collective, even if only some of them hear of a failed rank's inexact sum.
  So do all ranks from `ferry_finalize`. A report of failed ranks that a call had to leave out goes to the same ranks' next collective.
- A get on the primary's own node waits until the rank's own writes to those bytes are mirrored, as other gets do. A failover
  could reorder what it had shown.
- A write or an atomic on unmirrored memory of the caller's own node has been applied if it gives `FERRY_OK`, with a request
  too. If a paused agent has not applied it in time, it gives `FERRY_ERR_TIMEOUT`.
- A put or a fill stores each aligned element once, so a flag of `ARMCI_Put_flag` that has been cleared stays cleared.
- A get, put or fill from an odd offset, or a get into an odd address, no longer tears an aligned element.
- A sum that is no number is always the same quiet NaN. Exact terms are not merged if that would round them.
- An inexact sum is reported to the survivors if the rank that made it fails before its next collective, also one made under an access.
- A segment or a pool of a process's earlier job is refused in its later ones.
- A buffer outlasts `ferry_finalize`, as ordinary memory, until it is freed. So does memory from `ARMCI_Malloc_local`.
- A forked child gets its own copy of each buffer. It shared them with the rank.
- Under an MPI that uses UCX, a buffer that outlasts the job is private too, and Python's arrays in place can be made.

## Direct accesses

- Two accesses to the same bytes are kept apart, and may end in any order. Unless both only read, the second gets a private copy.
- A rank's own transfers under its open access give the same results in place and in a copy. For that, the rank itself stores
  what a write makes of bytes that it has open for writing in place, and a new flag on the wire tells the primary so.
- `FERRY_ERR_STATE` refuses an accumulate or an atomic on an element that an access covers only in part, a mutex under a write
  access, and `ferry_free` during a write access.
- An access that has ended no longer undoes other ranks' later writes. For that, ending one in place may wait for the mirror. If it
  runs out of time it gives `FERRY_ERR_UNREACHABLE` and stays open, where it gave `FERRY_ERR_TIMEOUT`.
- An open read access now bars `ferry_free`, a phase and a pool on its segment, as a write access does. In place it showed other bytes.
- The end of an access to unmirrored memory no longer passes the rank's earlier writes to the same target.
- An access no longer undoes a write, a lock or an unlock that another thread of the rank is making as it begins.
- An atomic under the rank's own write access gives its old value even if the access ends first. Under a read access it does not
  time out behind another thread's write.
- An exact sum under an access, or in a Python block, gives no warning for a value that does not stay.

## Mutexes

- A task that passes over a lock, an unlock or the end of an access that timed out is run again.
- `ferry_lock` never gives `FERRY_ERR_TIMEOUT`: it undoes its attempt, and gives `FERRY_ERR_UNREACHABLE`.
- It asks less often for a mutex that is kept long. If it finds that the holder has unlocked and locked again, it asks often
  again, and its timeout begins once more.
- It takes over a mutex that was locked in a save. One whose word was cleared while it was held can be locked and unlocked again.
- After a takeover, no late write of the failed holder lands. For that, a mutex is taken from a rank of a failed node only once
  every shard has heard of the failure, which a silent node delays. A shard serves only nodes that know of the same failures,
  and agents pass that news on.

## Timeouts and waiting

- A call that waits for several things in turn, such as a failover and then its own answer, has one timeout for them all. That
  also holds behind another thread whose write waits for other memory than its own, and where one of the two begins or ends an access.
- A write that waits for a silent node times out on time, though older gets from that memory are answered meanwhile.
- A call that waits for buffers times out, though other threads' small calls on its target are answered.
- A rank does not time out while its target's node works through the earlier operations of the rank's own node.
- Writes that are stuck at silent nodes, even at dozens, leave bounce buffers for the healthy ones.
- A strided or vector transfer that only passes over the bytes of a stopped rank's write does not wait for it.
- After an outage, a sealed get still asks the other holder promptly if the first is silent.
- Gets go on in a job that is so short of cores that leases come too late.
- Collectives and `ferry_tasks_next` wait through repairs and for silent nodes. They wait for a silent view store for up to
  `FERRY_EXPEL`.
- Agents name a rank that is stopped, or a node that is silent, for `FERRY_TIMEOUT`. They say what to do about each wait that
  only a person can end.

## Groups, phases and pools

- A group's call gives `FERRY_ERR_ARGUMENT` after `FERRY_TIMEOUT` if a member's own call was refused for a malformed set or a
  stale handle. A call that was plainly for another group does not count. A malformed set that names every rank refuses
  `ferry_alloc_group` on every rank.
- A group reports a failed member in its next collective, even if the agents have meanwhile ended a round of it that no rank was in.
- An agent remembers at most 128 groups between two collectives of the whole job. The collectives of further groups take longer.
- In a phase, one rank's writes to one target keep their order.
- With `FERRY_PHASE_EXACT=on`, terms that could take a partial sum out of its range go straight to their block.
- Lost partial sums no longer spoil their whole segment, but only the blocks that they were for.
- A pool's own calls wait `FERRY_GIVE_UP` longer for mirrored memory, so that an outage does not end its loop. Python and
  Fortran repeat those calls for that long instead, and say that they wait.
- A task's accumulate into an output that times out is accepted, and those to healthy nodes go on meanwhile. Its other transfers
  wait for mirrored memory as collectives do.
- In a job of one node, a task no longer waits for its writes to other targets. So a stopped rank gets none of its accumulates refused.
- If a task's read times out all the same, or it passes over a refused write, it is run again, if the pool has outputs. A Python
  task is not, since the package repeats those calls itself.
- A task in C that passes over `FERRY_ERR_NO_MEMORY` is run again. One that passes over a read of lost memory ends its pool with
  `FERRY_ERR_LOST`. **A task that deals with either itself must now call `ferry_last_error`** before it goes on to add.
- A task that is run again may add from buffers with other strides.
- A pool leaves the room that repairs need, also those of a group's segment. A copy keeps tallies only for the ranks that add to it.

## Saves

- A folder that the ranks do not share, and a manifest that was deleted or exchanged, give `FERRY_ERR_DISK`.
- A save that fails leaves the earlier one as the save, and gives its room back. One that succeeds removes the earlier one, even
  if the first rank dies.
- After a crash in the last step of a save, the next one writes that manifest anew before it removes the earlier save.
- A save that finds the disk full first removes what a killed job's save has left there.
- Saves no longer believe an NFS client that remembers a file, or their folder, as missing.
- A save's refusal for failed ranks is no longer used up by a save that gives `FERRY_ERR_LOST`, or by a group's call.
- A symbolic link that leads nowhere, on the way to a save, gives `FERRY_ERR_DISK` and no longer passes for a folder without one.
- An open save outlasts `chdir`. A restore is not refused for another thread's lost write, or when a second rank fails on full nodes.
- A standard stream that is closed after `ferry_init` is opened on `/dev/null` before ferry takes a descriptor.
- `halcyon --save` refuses a folder that has a checkpoint, unless it has `--resume`. A resumed job mirrors its input as its own
  options say, and goes on if ranks fail while it allocates.
- A save follows no symbolic link in the place of a file that it writes. Neither it nor a load waits for a named pipe there.

## Silent, sick and slow nodes

- No node ends itself because it hears nobody. It learns of its expulsion only from the view store.
- A machine counts once when nodes judge whose fault a silence is. So a sick machine expels no healthy one, and the crash of one
  of two machines is taken over after a lease.
- A second silent node is taken over as quickly as the first.
- Failover works with a view store that takes longer than a lease to answer. A slow store counts as down once its answers stop
  arriving, so that a blackout expels nobody. Nor does an etcd that is full.
- A firewall's resets are not taken for the death of an agent, or of a keeper of the log.
- A full link whose connections time out is no longer taken for one that loses large packets.
- A half-failed node loses its memory in time, since a collective does not repeat a message over a path that loses large ones.
- A link that damages certain contents every time is only a delay, and a node that is unreachable costs the others no core.
- A hot block, many readers of one part and a large allreduce no longer fill a link with repeats.
- A node on a slow link sheds in time, even if it only mirrors, one of its speed tests was lucky, or its partners lagged first.
  A test that measured nothing does not put off its return.
- A warned machine hands its memory to a drained or slow node if no other can take it.
- A warned machine whose ranks still run is expelled after `FERRY_EXPEL`, and no longer after a lease.
- `ferry_init` returns only once its agent would see the end of its partners, or these are silent.
- A link that is up for only a fifth of a second between cuts no longer counts as one long cut.
- A node whose link has just slowed is not cleared by its traffic from before, nor by one lucky test after it was a reference.
- A node that has shed tests its link before its references do. One old reading of lost packets does not keep it away, and one bad test
  does not double its wait. If it shed for lost packets, it stays away while they go on, even if its agent is restarted.

## The job's log

- In a job's own etcd, a member that leaves or dies is replaced from the other machines, and a machine that rejoins runs a new
  one. The votes of the dead are removed even if there is no spare. A member that fails to answer during an election keeps its
  vote.
- When that etcd could not outlive another crash, and no spare can help, the log moves to one launcher and the folder. It does
  so at the latest as the first failover begins. A machine that has missed the move finds the new keeper in the folder.
- A machine that the folder refuses turns to the keeper again, and waits for the folder if the keeper dies meanwhile. It does
  not count as having lost the log unless others can write there.
- What the folder loses by coming back in an older state is put back by a machine that was in touch with it all along, or that is
  the last with a node. That machine used to end, which let an expelled one go on.
- A launcher that takes over the log passes on warnings and reports deaths even while the folder hangs.
- Launchers wait without limit for keepers that are paused or answer nothing. Once a job is over, they do not wait for ever for
  an `--etcd` that has died.
- At the end of a job, the keepers wait `FERRY_EXPEL` for a machine that has yet to hear how the others have ended.
- If etcd comes back with an old or empty disk, or a running job's keys are deleted or their lease is revoked, the launchers put
  the log back. They go on confirming if only its head is deleted or overwritten. The end of a job is a signed batch there.
- A machine that rejoins gives them the time for that, so `--rejoin` takes 3 s longer with `--etcd`. Launchers notice
  within a second that such an etcd is back, even if some members stay silent. One that has lost its connection
  to that etcd for over a second waits 1.5 s before it writes there.
- If the files of a job's own etcd are removed from `/dev/shm`, its log moves to the folder, and the job no longer ends.
- Each member of that etcd keeps 16 MiB more in `/dev/shm`, so that it outlives a program which fills that. Members ignore SIGHUP.
- A proxy in front of the etcd of `--etcd` no longer crashes launchers with its error replies, or with successes of another shape.

## Starting and ending a job

- `ferry run` waits until the ranks of every machine have exited, and its status counts them all. With `--survive`, a rank that
  exits without `ferry_finalize` is a survivor for the other machines too.
- What the ranks have left running gets 10 s to finish, also on a machine that leaves after a warning. A filter of their output,
  which reads from a pipe, gets 10 minutes, or 3 s if a rank's failure ends the job.
- A launcher whose nodes have all died gives 0 only once another machine has answered. It restarts no agents for a job that has
  vanished, and one that stands by for another ends then too.
- A warned machine that loses all its ranks or nodes while it is leaving exits with 143, even if the job ends first.
- A copy of a warning that comes while the launcher is passing that warning on no longer counts as a second.
- Agents ignore warning signals, SIGHUP, SIGXCPU and SIGXFSZ, whoever started them. Launchers ignore the last two.
- Nothing that happens to `ferry run --rejoin` ends the job, not even Ctrl-C. It also works before the job has started, and says
  so if it waits for its ports.
- A launcher that is started again without `--rejoin` harms neither a running job nor one that is waiting to start. Two
  launchers of one machine no longer depose each other's agents, not even with an agent that a cut or a pause has held up.
  `--rejoin` is refused while any agent of that machine answers, and one that was held up does not replace a later agent that is silent.
- A second task of `srun` on a machine is refused with `--meet-in`, `--job` or `--etcd` too, unless it is given `--machine`.
- A port that the system chose for a job is free as soon as that job has ended. `ferry run` removes what a killed job has left
  in `/dev/shm`.
- `ferry` exits with 1 if it cannot write its own output.
- Without a launcher, agents that have ranks wait for a silent node 0 without limit. One whose ranks have gone gives up a silent
  node only [once `mpirun` has gone too](../docs/internals/faults.md#the-job-ends).
- Without a launcher, a `FERRY_PORT` that is in use is tried for 10 s, so a program can initialise ferry again at once.
- The first SIGTERM after a SIGHUP no longer ends a machine at once.
- SIGHUP is never a second warning, and a copy of a warning counts once however late the launcher reads it. For that, a warned launcher
  waits 50 ms.

## Little memory, and other limits

- An agent that has no room for a table, a copy or a buffer refuses or does without, where it used to exit. A `malloc` that
  fails only slows it down, and does not end a launcher either.
- An agent's queues are shorter under `ulimit -v`, `ulimit -d` or a small `FERRY_MEMORY`, and shrink as its machine fills.
  `ulimit -s` no longer sizes its threads' stacks.
- Bounce buffers stop growing when their machine is nearly full, and are smaller under `ulimit -d`.
- On a machine with less than about 150 MiB for each rank, segments leave room for the least bounce buffers, so `FERRY_ERR_NO_MEMORY` comes sooner.
- Ranks raise their `oom_score_adj`, so that the kernel kills them before an agent.
- A launcher that is refused a thread does without, or waits for one, and no longer ends. A job's own etcd runs under `ulimit -v`.
- A rank that is out of heap no longer leaves a collective alone, nor aborts in a save or a restore: all ranks get
  `FERRY_ERR_NO_MEMORY`, and nothing has changed. So it is while `ferry_init_with` starts the agents. Under `ferry run`,
  `ferry_init` can be called again after that status.
- The end of a phase or of a pool needs no heap, and never takes a lack of it for a loss. A phase holds 128 KiB on each rank for that.
- `ferry_unlock` that runs out of heap leaves the warning of its fence for the next call.
- `ferry_abandon` returns at once even if the process has as many mappings as Linux allows, and no longer aborts a rank under
  `ulimit -d`.
- A rank maps only the partial sums that it uses, so `mlockall` in a phase does not fill in the rest.
- Small segments no longer use up the slack of a machine that has many nodes.

## Strangers

- A rank refuses an agent's socket that another user holds. Another user can neither stall an agent by calling its socket, nor
  guess the name of one.
- Strangers cannot use up the descriptors of the process that serves the log, nor push out the idle calls by which launchers
  tell a firewall from a death. `ferry run` counts them when it checks `ulimit -n`.
- The launcher owns the ports of its member of etcd, and bounds the number and the time of callers without the key. Their
  handshakes do not hold up the members' calls. No other user can take the ports that a spare holds.
- `--pid-file` follows no link.

## Python

- `alloc` refuses a `group` that is a remote view, a global array or the array of an open block. Its loss put the ranks out of step.
- A write to a global array, `fill`, `assign` or `a += b` raises `NoMemory` only if it has changed nothing. Once begun, it goes on
  in smaller parts, or waits for memory. An accumulate that was made again after `NoMemory` could count twice.
- A blocking get that times out raises `Unreachable`, as in C, and no longer `Timeout`. After any exception it leaves `out` alone,
  where it could land later. A write whose operand could not be read is no longer called accepted.
- If one rank's tiles are lost, or it has no memory for them, `local_tiles()` raises on every rank. That rank raised alone, and
  was then a collective ahead of the others. The ranks also stay in step if the block has collectives of its own.
- Ranks that pass different records or long doubles to a global array's collective get `ValueError`, as with other types. The array
  held a mixture.
- A global array can be assigned, or added to, from one of its own open tiles.
- A block that only reads catches up whenever NumPy uses it too, and any block does when it is passed to ferry. If its memory has
  been lost, that raises `Lost`. A thread may use such a block while another frees its segment.
- `np.array_equal`, `np.array_equiv` and `x == [view]` raise if an operand cannot be read, or is a handle. They answered "unequal".
- `access()` and `local_tiles()` always give copies, and such a block puts back only the elements that it has changed. A store
  that the rank has replaced by a put is not sent again. Those arrays, and ones from `in_place()`, keep their last values after
  their block or segment.
- A block sees other ranks' writes after each collective, lock, atomic, or get of up to 4 KiB, also stores made in place in
  unmirrored memory. It keeps what another thread stores meanwhile.
- The array of a block that writes is a subclass of `ndarray`. Whenever NumPy uses it, it first gets those elements again. That
  takes some microseconds on the rank's node, and waits for a silent one. Its views refuse stores after the block. The first
  such block wraps NumPy's `Generator.permuted`, which would refuse it as `out`.
- Global arrays, tasks and `locked()` say whom they wait for, and raise `GaveUp` after `FERRY_GIVE_UP`. `local_tiles()` waits
  out a silent node too, and so does every transfer in a pool.
- `Inexact` and `Lost` from earlier writes are raised after a call's work, with its result.
- A signal's exception leaves no mutex held, no access open, and no hole in a read that is waited for again. It hides no
  `Inexact`, `Lost` or `TaskError`, and if it takes the place of `RanksFailed` or `TaskError`, the next save is refused.
- A pool whose end such an exception has cut short is ended later. A collective that then raises its `TaskError` has not been entered.
- After an exception in `ferry.session()` the rank fails, though its process lives.
- `np.add.at` raises at once on whatever ferry has made read-only, and `a[0] += 1` raises in compiled code too.
- Handles and views cannot be pickled, nor their shape or type set. A global array refuses the scalars that an ndarray refuses.
- A SciPy sparse matrix no longer differs from an equal array. `np.array_equal` raises for a segment or a read that is under
  way, where it gave `False`.
- `to_zarr` and `to_hdf5` sync what they write, and replace no file on a file system without hard links. `to_hdf5` survives a
  full disk, and the death of the rank that gives the file its name.
- The examples print their answer from a pool of one task, and so whichever rank dies.
- A collective whose argument lies in lost memory raises `Lost` on that rank, and is refused on the others. One that ends a pool whose
  loop was left is carried out before it raises the pool's `Lost`.
- `save` refuses the few NumPy types that would come back changed, and keeps surrogate pairs, which older versions cannot load. It no
  longer takes the unused bytes of records and long doubles for a difference between ranks.
- `to_zarr` and `to_hdf5` take `link/..` as the system does. `to_zarr` does not pass `overwrite` on, with which a rank that woke late
  could empty the array.
- `pip install .` builds with Ninja where there is no make.

## Fortran and Global Arrays

- A Fortran call that has no memory to list or pack its section is refused. It ended the rank.
- Fortran's locks and pools without `stat` say whom they wait for, and give up after `FERRY_GIVE_UP`.
- In a Fortran pool, accumulates, flushes and fences without `stat` wait through timeouts. An accumulate that was refused at a
  timeout is issued again.
- With gfortran 12, a put or an accumulate of `transpose(cells%charge)` is refused. It moved the cells' first component. Write
  `(transpose(cells%charge))`.
- Fortran's `ferry_pointer` refuses a count that reaches beyond the part.
- Under `libarmci`, an accumulate into a misaligned element no longer undoes a put. The target adds it, like any other.
- `libarmci` takes negative strides, and does not count a suspension towards `FERRY_GIVE_UP`.
- It lets MPI make progress in a barrier even while a message waits unread. A thread that waits for a mutex asks less often, and
  calls MPI only if it may.

## Before fb4f3ef

- **A get cannot pass a flush or an atomic within a node.** Two ranks that each put, flushed and got could both miss the other's put.
- A loss no longer hides an inexact sum in an unlock, in a flush, or at the start of a pool in Python.
- A program whose standard output or error is closed no longer prints into its node's memory. `ferry_free` waits for the caller's open
  gets, which used to fail. A `ferry_tasks_end` that is refused may be called again.
- **A drain or a return never waits for the view store with service stopped,** whichever nodes lose the store, and whenever.
- **Reading never costs a copy.** On full nodes, a get may wait for a paused node where it used to give up that node's copy
  ([when](../docs/faults.md#room-for-mirrors)). When that node returns, its copy stays whole even if a write was under way, or its
  own ranks write at once.
- A pool's bookkeeping has a fixed size for each thread, however long its tasks are, and is set aside on every node when the
  pool begins, so it never takes one beyond `FERRY_MEMORY`. Any number of tasks may be given back. In Python, threads can share
  a pool, and `break` or an exception hands the task back at once.
- Python gives NumPy's answer or raises. `a[0] += 1` on a global array raises, `a[index]` is read-only, a mask is a mask,
  and ranks that pass different values to one collective are told. `local_tiles` is now a collective, and reports a rank that dies in it.
- A minimum or maximum over the ranks is NaN if any rank's value is. That used to depend on which rank it was.
- Fortran transfers take any array section, such as `atoms%charge` or `a(8:1:-2)`, with or without a request. A request's
  array must be a variable, and an array of assumed size is refused. Programs must be compiled again.
- With gfortran 12, `p(2:3)` went to a wrong address if `p` pointed to components. Now it is right, or refused if `p` was set in another
  procedure. A request for components completes at once, and `z%im` needs an associate name.
- A stranger can no longer pass a member's call to the log on to another launcher, nor hold up `ferry status` with idle connections.
- A rank that is expelled while a failed allocation cleans up is told so. A node that is short of descriptors is not taken for a
  slow one.
- In Python, `np.add.at(a[0], ...)` raises. It used to change only the copy.
- ferry removes only files that it can prove it made. A save used to delete any folder beside it that was called `save-N`, and a
  launcher its `--pid-file` even if another job had written it, or the meeting folder of the next job of its name.
- A save that finds newly failed ranks keeps the earlier one, and gives the new `FERRY_ERR_NOT_SAVED` (`ferry.NotSaved`). It used to
  replace it with their half-done work. A save syncs the folders above it, and is found beside one that cannot be searched.
- In Python, a save raises `NotSaved` also if a pool or a call such as `a.sum()` has carried on without the failed ranks.
  So it is in Fortran after a pool without `stat`. Both use the new `ferry_refuse_next_save`.
- `accumulate` and `allreduce` refuse a masked array, whose hidden elements they used to add. A remote view times a `np.matrix`
  is their product, as in NumPy, where it used to multiply the elements.
- A remote bool indexes as a mask, `bytes(view)` is NumPy's, and `float()` refuses a remote long double, which NumPy rounded through it.
- A save is refused once after `FERRY_ERR_LOST`, `FERRY_ERR_TASK` or the loop of a pool has hidden failed ranks.
- Python refuses `bytearray()` of a remote row of wide integers, `float()` of a remote integer that it would round, and masked arrays
  inside a list of terms or as a `scale`.
- Halcyon resumes from the save of a job that had lost a rank before its allocation.
- Two expelled ranks that wake late in the middle of a save can no longer cost the folder its last one.
- `ferry_restore` works after a write to other memory was lost. Halcyon's check notices a pool that ends early.
- A machine whose `/dev/shm` is too small for etcd, as in Docker, does without it.
- Every message has checksums. A damaged one costs a retry, and shows in `ferry status`.
- A node that answers pings but moves no data is treated as failed.
- A rank that is stopped or killed inside a write no longer holds up the others.
- Memory returns to a node that has come back without needing room for another copy.
- A rank that dies in a direct access costs a fetch of those bytes, and no longer a second copy of its memory.
- A repair computes nothing from bytes that have not arrived, and no data can pass for unchanged when a node returns. Scattered atomics
  no longer slow a repair to a halt, and a strided write holds up no other node's requests.
- A move waits for the view store while service goes on, and a node's own writers no longer keep other nodes' writes out.
- A transfer whose source and destination overlap acts like `memmove` on every path.
