# An access that had ended undid another rank's atomic

**How it showed.** A tester of the core found it, with no fault. Rank 0 stored 1000 through an access in place, ended that, and raised a flag.
Rank 1's fetch-add of 1 gave 1000, so it came second. After a barrier the word was 1000 all the same, in about half of all rounds.

**Cause.** The primary's copy has the stores before any log does. The access ended as soon as its put was issued. If that put went by the
agent, as it does behind a repeated sum, others worked on the stores meanwhile, and the put then landed on their writes.

**Fix.** An access in place lasts until its put is applied. If that takes too long, the end gives `FERRY_ERR_UNREACHABLE` and the access stays
open. The put goes as `Action::stored`, so it cannot land on what the rank stores after that. Deferred writes no longer keep an access's hold.

**Test.** `AnEndedAccess.UndoesNoAtomicThatHasSeenItsStore`, and `UnderAnAccess.ItStaysOpenUntilItsPutIsAppliedAndThatLandsOnNoLaterStore`.
`StoppedAgent.AnAccessWhoseEndTimedOutIsOverOnceItsPutIsIssued` demanded `FERRY_ERR_TIMEOUT` of the end. It is now `...IsOverOnceItIsEndedAgain`,
which demands the refusal, ends the access again, and is otherwise the same.

**Cost.** An end whose put goes by the agent waits for the mirror: a round trip, or as long as a repair or a pause holds writes up. Not measured.

**Attack.** A tester who did not write it ran eight jobs of two or three nodes, with two threads in each rank ending accesses of up to 5 MiB and another rank's
atomics right behind. In about 165,000 rounds there were 200 faults (pauses of agents and nodes, and drains), 570 refused ends, and 10 ranks that died after
one. Nothing was wrong, where the old code lost 1,734 atomics in 30,000 rounds. Nor did ends in a pool's tasks go wrong. The tests fail without the fix and hold
on two cores, and the replaced one demands as much as before. With a second write access open in place, every end goes by the agent: 14 to 21 µs, where it took
under 1.
The tester did find [one more way](ended_access_is_put_twice.md) to undo an atomic, which takes a failover. The old code had it too.
