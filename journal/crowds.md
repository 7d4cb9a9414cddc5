# Crowds: many threads, many accesses, many rivals for a mutex

**Problem.** Three costs grew with a crowd and not with the work. Users' scripts showed the first two, and
[the table of calls](call-times.md) the third. All figures are from a shared machine of 32 cores with a load of 30 to 45, so counts and
processor time say more than the clock does. `tests/behaviour/crowds.cpp` keeps all three in bounds.

## Threads that wait for a buffer

Every waiter slept on the oldest op. All woke when it ended, took the rank's lock, and went through all ops.

| 16,000 puts of 64 KiB to one rank: ms; processor ms | 16 threads | 160 threads |
|---|--:|--:|
| All watch | 608; 2,549 | 3,402; 23,970 |
| **Only the first in line for each share watches** | 508; 526 | 532; 606 |

One line for the whole pool was not built: a paused target would hold up the healthy ones. A strict line was not built either, since
a running thread that finds room would have to sleep. Those behind the first still look every 50 ms, so each keeps its own timeout.

We expected the same trouble in gets, flushes, atomics and fills. With 160 threads each took at most 1.4 times as long as with 16, so they were left alone.

## Open accesses

They were a list, which every call went through. A map by first byte fails as soon as one long access lies before many short ones.
An interval tree needs a balanced tree of our own. So the map's key also has the kind of the access and the logarithm of its size, and a
search looks at each of those *shelves*. Readers and writers are apart, so that 20,000 reads of one tile do not meet.
Write accesses to the same bytes still cost their square, since each must get the others' stores.

The test's 40,000 accesses, with a put and a get under half of them, took 25 s of processor time with the list. With shelves the whole test program takes under 3 s.

## Rivals for a mutex

A waiter asked about once a millisecond, however many there were, and the holder's own calls queued behind those attempts.
Each turn below is a lock, a get, a put and an unlock: four requests at least. Three runs each, by turns, on 4 nodes of 80 ranks.
A nap is at most 250 µs for each rival that the waiter guesses.

| The guess, after each lost race | 320 turns: ms | Requests a turn | 3,200 turns: ms | Requests a turn |
|---|--:|--:|--:|--:|
| None: 2 ms | 308, 491, 795 | 84-106 | 3,000, 8,750, 19,707 | 125-305 |
| Times 4, up to all ranks | 429, 671, 848 | 11-14 | 870, 1,054, 1,958 | 5-7 |
| Times 1.25 plus 4, up to all ranks | 368, 462, 832 | 14-19 | 985, 1,091, 1,887 | 7-8 |
| Times 4, up to a third | 250, 270, 580 | 12-16 | 725, 840, 1,200 | 7-9 |
| **Times 1.25 plus 8, up to a third** | 256, 282, 486 | 13-16 | 904, 1,034, 1,045 | 8 |

Our first guess was the second row. It loses where each rank comes once, because the last few sleep on while the mutex is free.
The last two rows are level. The slower growth was chosen by argument: with a factor of 4, three lost races among four rivals in a large job
would give naps of 16 ms. Sixteen ranks take 410 to 545 ms for 3,200 turns, so a turn costs about twice as much with 320.

A rank knows how many of its own threads wait, and multiplies the nap by that. For 1,600 turns, 160 threads went from 70-97 requests a turn
and 11-15 s of processor time to 8 and 1.1 s.

The price is fairness. With the second row's rule, the longest wait among 16 ranks rose from 41-64 ms to 88-129. A queue in the
mutex's memory would be fair, but the mutex is one word, and a waiter that dies or times out would have to be taken out of it. It was not built.
