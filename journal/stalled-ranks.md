# A rank that stalls inside a write

**Problem.** A rank writes to memory on its own node itself, under stripe locks ([locking](locking.md)). An outside test
stopped one in the middle of a put, and the damage went far beyond those bytes:

- One request that met the lock was parked, and every later request to the shard queued behind it.
- No repair could start, since a repair first waited for every stripe. Two crashes 15 s apart lost fenced data.
- A rank that died with a write parked there was never reported, so its mutex and its collectives hung.

## Mirrored memory

Locks cannot simply be taken away: the rank may wake at any time and go on storing, and nobody knows how much of an
accumulate it has added.

| Option | For | Against |
|---|---|---|
| Hand the shard to its mirror, and retire the copy | It was already done for a dead rank | A whole repair, so the wait before it must be long, or a busy machine would set it off. Needs a mirror |
| Fetch those bytes from the mirror | No cost while all is well | A new kind of message, and it too needs a mirror |
| Interrupt the rank with a signal, or a restartable sequence | No copy | A library should not own signals, and the loops would have to be assembly |
| **Save the old bytes first; the lane completes the write in a shadow** | Needs no mirror, no repair and at most 256 KiB | One more copy in each local accumulate |

Only the last was built. The first could be measured, because it was what a killed rank used to cause. With a shard of
256 MiB on a very busy machine, gets stood still for over 1.2 s; now the same gets take under 1 ms. With a stopped rank,
a get of the very bytes that it was writing took 12 ms, where it used to fail for as long as the rank was stopped.

Because barring the gate is cheap, the lane does it after 10 ms, and need not tell a stopped rank from one that has lost
its core. Until that rank runs again, its neighbours reach the shard through the agent. That is all that a false alarm costs.
A rank that dies inside a write is treated in the same way, so only a death inside a write access still needs a repair.

[Locking](locking.md) had rejected the extra copy without measuring it. These are microseconds for one accumulate into the
caller's own memory, in a job of two nodes on four cores: the median of five alternating runs, and their range. The machine
had a load of 85 on 32 cores, so they show only that the cost is less than the noise.

| | With the copy and the claim's fence | Without |
|---|--:|--:|
| Mirrored, 64 KiB | 83 (68 to 99) | 82 (60 to 96) |
| Mirrored, 8 bytes | 0.89 (0.86 to 1.16) | 0.87 (0.64 to 0.92) |
| Unmirrored, 8 bytes | 0.073 (0.072 to 0.078) | 0.072 (0.068 to 0.096) |

A shard that has lost its last mirror used to be written without a log. It now keeps the log, so that a rank which stalls
there cannot hold up the repair that comes when a node returns.

If the copy is given up while the rank is still inside, all of it is freed but the huge pages from the first byte that a
rank can touch in a segment to the last.

## Unmirrored memory

Here the bytes go straight from the caller's buffer, so nobody else can complete the write. The rank publishes the range
that it is writing, and only requests for that range wait.

The difficulty is that a node's writes to a shard form one numbered stream, so one that waits holds up the node's other
ranks. A stream for each rank would multiply the filter by the ranks of a node, and end merging. Instead the primary uses
up the write's number with the answer "blocked", and answers "behind" to all that the origin sent before it knew. The origin
sets aside the blocked rank's writes, sends the others again, and asks about the blocked ones at least every 100 ms. A write
that is set aside is known not to have been applied, so it can be dropped if its rank dies. Merged sums are taken apart
for this, which costs one copy of each merged sum to unmirrored memory.

## Wrong guesses

- That a request may be set aside whenever it spans bytes known to be blocked. The simulator showed within 70 seeds that it
  then gets ahead of an earlier write of its rank which is still on its way back.
- That only a primary has shadows. A copy can become the mirror with a rank still inside, and the simulator found one whose
  shadow was never copied back.
- That a local write to unmirrored memory could be left to the agent like any other. Programs load through a pointer right
  after such a write, so the call waits for it.
