# A rank without heap left a collective alone (K19)

**How it showed.** One allocation failed on one rank, between two rounds. That rank returned `FERRY_ERR_NO_MEMORY`, and its next
call was matched with the others' next round. An allreduce gave the others `FERRY_OK` and wrong sums, and a pool failed on every rank.

**Cause.** A round allocated, and so did much of the code between rounds and after the last. All rounds of a call had one signature,
so nobody could see that a rank had slipped.

**Fix.** A round's signature includes its place in the call. Rounds, fences and control ops need no heap: the records of all ops have
their room from the start, one request is kept spare, and the outcome goes straight to the caller. Whatever else needs the heap comes
before a round, and a rank that gets none refuses in that round (`Rounds::prepare`, `Rounds::guard`). A pool takes the room for its
meetings before its first round, so its meetings and its end are never refused. A message that cannot be built no longer replaces its
status. A refusal now counts for one round only, so nothing has to withdraw it.

Waiting for memory was no option, since the program that could free some is inside the call.

**Test.** `AFailedAllocation` in `tests/faults/failed_allocations.cpp` fails each allocation of each call in turn, on one rank: alone,
or with all later ones. It checks that all ranks get one status, that a refusal has changed nothing, and that the next try is right.

**Cost.** The signatures are part of the protocol. Each rank keeps 4 bytes of addresses for each rank of the job, to name a group in,
and a pool takes 8 KiB more. Speed was not measured.

**Attack.** A reviewer who did not write it read every collective for an allocation after its last round, and ran 60 phases and pools with
one or two nodes crashing at a random moment, in half of them while one rank ran out of heap in the end. No block had a wrong sum, and all
survivors had the same status.
