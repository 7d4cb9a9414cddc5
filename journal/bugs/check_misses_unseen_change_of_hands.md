# The check blamed a lock that missed a change of hands

**Found by** a full run of the tests, in which `check.machines` ran beside other load. It is meant to run alone.

**How it showed.** Seed 5 gave one `needless-timeout`. Rank 7 kept a mutex for 11 s on purpose, rank 11 then held it for 0.1 s, and rank 7 took it again and kept it.
Rank 8's lock began 4.5 s before that turn, made no attempt during it, and gave `FERRY_ERR_UNREACHABLE` after its timeout of 6 s.

**Cause.** That is what `ferry.h` says: every attempt had found the same live rank. The rule joins two holds of one rank only if no other lies between them, however short.

**Left open at first.** A mutex's word does not count its holders, so the lock cannot know better. To join such holds in the rule would excuse more than it does today, and the record does not say when a lock made its attempts.
So this false alarm can come again. It has been seen twice, each time beside other load.

**Cures in the product** were weighed, and not built. Each hold already has a word of its own, so a waiter sees that the holder has locked again. It cannot see whether another rank came in between.

- A new timeout for each new hold would let a rank that relocks keep a waiter for good, against `ferry.h`.
- The taker could note in its word that it had found another rank. But it may not have asked during that hold either: the check's ranks nap between theirs.
- A free mutex could name its last holder. But it would no longer be 0, and the first attempt of most locks would fail.

An independent run of the check saw a related false alarm, in `long` 550109. Two threads of one rank held a mutex in turn, and the rule dated their hold from the later one's lock.

**Made rare since.** [Two changes](lock_gives_up_too_soon.md) cover a first hold that lasts half a timeout or more, as in this case, and one that the waiter sees for well under a second.
What is left needs a hold between those lengths, or a waiter that is kept from running throughout the holder's rest. The check's load has such holds only when it cuts one short, or in a fault.

**We thought that no exact cure keeps a free mutex at 0.** If B locks and unlocks between two holds of A, it finds 0 and leaves 0. A and the waiter then see just what they would have seen without B, and B does not know of them.
The waiter would have to leave a mark in A's word, and A a trace of it in the free one. That needs a second swap in the unlock, and leaves a free word that is not 0 if the waiter dies.

**Fix.** The lock need not know who came in between. [It marks the word](../marks-on-mutexes.md), so that no rank can keep it out, and then gives each hold a timeout of its own.
The leeway and the rest after long holds are gone. The check's rule is as it was.

**Test.** `faults.AWaiter.CountsFromAHoldThatFollowedOneOfMiddleLength`, `...BeganWhileItCouldNotRun` and `KeepsTheHolderAwayUntilEveryWaiterCouldHaveAsked`.
`faults.Mutexes.ARankThatLocksAgainAndAgainLetsAWaiterIn` replaces a test that let the waiter give up. The two older tests of `AWaiter` demand the whole timeout again, whatever the error blames.

**Cost.** A rank that has kept another waiting rests for up to 0.5 s before it locks or tries again. A slow first answer adds to a lock's time in full.
