# A second mutex, or a thread that only tried, still shut a waiter out

**Found by** an independent test of [the marks on mutexes](../marks-on-mutexes.md).

| How it showed | Cause | Fix |
|---|---|---|
| A rank locked A and B again and again, and unlocked A first. A waiter for A timed out | The rank remembered one marked unlock, and B's replaced A's. We had thought only of nested mutexes | It remembers each, until that rest is over |
| A thread that called `ARMCI_Lock` again and again kept out another of its rank for good, as in b208ffd2 | `ARMCI_Lock` begins with `ferry_try_lock`, which skipped the turns among threads | A try takes nothing while a thread of its rank has waited for 20 ms |

Reordering the calls of `ARMCI_Lock` would have left the second in every other loop of tries. A try that gives way still sends a swap that changes
nothing. Otherwise two threads behind a silent node would each hear "busy" for ever, and `libarmci` would never give up.
Tries do not give way to each other, since behind a slow link each would always find an older one.

**Tests.** `AWaiter.KeepsTheHolderAwayThoughAnotherMutexIsMarkedToo` and `Mutexes.AThreadThatTriesAgainAndAgainLetsItsSiblingIn`.

**Cost.** A try may fail on a free mutex, which a waiting thread of its rank is about to take.
