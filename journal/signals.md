# Signals and waits

**Problem.** A halo exchange had to be a put, a second put for a flag, and a loop of gets. The loop burned a core, `ferry status` said
that nobody waited, and no call could tell it that its neighbour had died.

## The signal

| Option | For | Against |
|---|---|---|
| Two calls of `ferry_put` | No new code | The second can be refused after the first is accepted, and no status says that |
| A new verb | One message always | The wire, shadows and the simulator must learn it, and a large put is many messages anyway |
| **One write in pieces, whose last is the signal** | Accepted whole; order, mirrors and repeats are those of any write | It cannot go through the caller's own open access, so that is refused |

Only the third was built. A short put to mirrored memory takes a signal of its own segment along as a second row, which makes one
request of two.

## The wait

Every look is an ordinary get, so a wait shows only what is mirrored. All else only decides when to look again.

| How to wake | Why, or why not |
|---|---|
| A get that the primary parks until its condition holds | Right for remote words too, but it needs state that outlives a failover, and local writes pass the lane by. Not built |
| Only signals wake | OpenSHMEM's users expect any put or atomic to end a wait |
| **A futex word in each stripe's padding** | Every write already owns that cache line |

The writer's compare-and-swap on the stripe is the only fence needed, so a write that nobody waits for pays one load. Locking, announcing and
unlocking a stripe took 16.8, 16.9 and 17.0 ns without it, and 16.3, 16.4 and 17.7 with it. The word holds the version that the sleeper saw, and not a flag:
the lane also locks stripes for gets, and a waiter's own get would have woken it for ever.

Naps grow with the wait, up to 50 ms. They cover what wakes nobody: a remote word, a store through a pointer, a failover and a death.

## A death

The first idea was `FERRY_ERR_RANKS_FAILED`. But that means "done, and valid", so a careful program would have read a halo that never
came, and one that catches it assumes that a collective has agreed on who failed. Hence `FERRY_ERR_DEAD_RANK`.

Nor could `ferry_rank_failed` simply report sooner. Survivors divide their work by it, and rely on its being the same on all of them.
So the early answer is another call, `ferry_rank_dead`.

A mutex that is taken from a dead node first asks every shard, so that no write of that node lands later. The wait does not, and we suspected that a signal could
follow `FERRY_ERR_DEAD_RANK`. It cannot, since only one shard matters, and the wait's own get is that question:

- A rank that dies alone is reported only once its agent has delivered or dropped all of its writes.
- A rank hears of a failed node only once its own node's lanes have cut that off, which covers a word that is served there.
- Any other get carries the count of failures, and no primary answers it before it has cut off as many.

`ADeadSender.HasNoSignalThatLandsAfterItsDeathHasEndedAWait` holds signals back in a paused agent's sockets until others have heard of the death. It passed from the start.

## Any of several requests

A local get or a put is complete at once, and has the id 0. Passing over those, as MPI does over null requests, would make a loop skip
just its local blocks. So each is given once, and then has an id of its own.

Linux 4.18 cannot sleep on several futexes, and some gets are on sockets. The wait sleeps on the oldest op, and looks at the others between naps.

## Ctrl-C

Python waits in slices of 0.2 s. Calling back into Python from the wait was rejected: a handler may call ferry, even to free the segment.

## Times

Three runs on 2 nodes of 2 ranks, in µs, on a machine of 32 cores whose load was over 100. So they are only hints.
They are from `ferry bench calls --only='halo|ping'` and `bench/peers/exchanges.py`. ferry mirrors, and MPI keeps one copy.

| | A halo step, 8 KiB a side | A ping-pong, there and back |
|---|--:|--:|
| C | 106, 130, 141 | 93, 143, 150 |
| C, by two puts and a loop of gets | 121, 167, 302 | |
| Fortran | 130, 217, 346 | 99, 205, 229 |
| Python | 262, 314, 462 | 118, 131, 204 |
| MPI | 45, 63, 64 | 18, 20, 31 |
| mpi4py | 45, 65, 70 | 18, 21, 24 |

A mirrored signal shows after three messages in a row: to the primary, to the mirror, and back. MPI needs one. What the second row of a
short put gains by itself was not measured.

## Two mistakes

**Every step took 1,007 to 1,041 µs on a quiet machine,** where the loop of gets took 140 to 158. We had blamed the same figures on a busy
machine. The wait polled by the short cut of a get, which is shut while the rank has any unreaped write, such as its own signal. So it
polled in vain until its time for polling was over. It must poll the stripe itself.

**The new status hid a loss.** A pool ends with the highest mark of any rank, and `FERRY_ERR_DEAD_RANK` has a higher number than
`FERRY_ERR_LOST`. The history check found it. A loss has a bit of its own in the mark.
