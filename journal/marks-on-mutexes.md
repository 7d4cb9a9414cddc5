# Waiters mark a mutex

**Problem.** A waiter polls, so it cannot see a brief change of hands between two holds of one rank. If it counts those as one hold, it
[gives up needlessly](bugs/check_misses_unseen_change_of_hands.md). If it counts each by itself, a rank that locks again and again keeps it
for good, as [in `libarmci`](bugs/relocking_rank_shuts_out_ga_lock.md). A leeway of 1 s and a rest after long holds had only made the first rarer.

**Rule.** Each hold has a timeout of its own. A waiter that keeps finding one rank marks the word, and a holder that finds the mark stays away for a while.
The options below were weighed by argument. Only the chosen ones were built.

| How the mark gets there | Against |
|---|---|
| A second compare-and-swap | It needs the holder's exact word, which changes with every hold. Behind holds shorter than a round trip it never succeeds. Unlocking needs two swaps, and so does undoing a late attempt, which has room for only one |
| A fetch-and-add | It also marks a word that has just become free |
| **The attempt itself,** as a verb that compares without the mark, and marks if it fails | One more verb. It needs no further request |

| How the holder stays away | Against |
|---|---|
| It leaves a word that only others may take | A free mutex would not be 0 if the waiter had died or given up, and saves would hold such words |
| For a fixed time | Waiters behind a long hold nap for up to 250 ms. So every turn of a tight loop that met a waiter would cost 0.5 s |
| **For as long as the mark says:** 8 ms to 0.5 s, a little over half of what the waiter has waited | It takes three bits. The holder cannot tell that a waiter has come and gone, so it may rest needlessly |

A waiter that misses one rest asks for a longer one. One that is too slow even for the longest, as behind a round trip of a second, would wait for ever.
So after 16 such misses it counts that rank's holds as one, as `ferry.h` allows.
A waiter that gives up takes its mark back. Our first version did not, and an old test saw that a refused lock had changed the word.

**The bits.** One was spare in the rank's field, and two came from the pattern that tells a mutex from data. One random word in 32 now passes for a mutex that
was saved while locked, where one in 128 did. Words of earlier saves have the shorter pattern too, and a tag that does not fit, so they are taken over as before.

**Threads** of a rank share what they have seen of a hold. One that waits behind another used to give up on that one's word, which could be 250 ms old. It now looks for itself first.

**A mark changes a word that was constant while held.** That [gave Python's blocks conflicts](bugs/waiter_conflicts_with_holders_block.md), which we had not foreseen.
And a put or a write access that includes the word puts back the old mark, so such a holder [can still shut waiters out](../tests/open/put_over_held_mutex_shuts_out_waiter.sh).
Mending that would make every put look for held mutexes. [Two other ways to shut them out](bugs/second_mutex_or_try_shuts_out_waiter.md) are closed.

**What stays.** [A slow answer at the end of a long wait](../tests/open/late_lock_blames_slow_node.sh) still fails a lock: it cannot be told from a pause
that began under the same hold, where the lock must end on time. And waiters still poll, so [a slow mutex is asked for more often](../tests/open/slow_mutex_is_asked_for_more_often.sh).
