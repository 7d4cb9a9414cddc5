# Bound: an atomic makes a store outlive its rank

**How it showed.** A rank stores 40 through a write access, adds 2 to that word with an atomic, and dies in the access. The word is then 42,
though a dead rank's stores are to be undone. The same may happen after an accumulate. Other stores of the access are undone.

**Cause.** [A rank's atomic sees its own stores](own_write_under_access_differs.md), so it first puts the stored value.

**Fix.** None. One was built for a blocking fetch-add, and dropped. Every write access to mirrored memory got a private copy, and the atomic
took its old value from that and sent only its term. The script then passed, with 2 in the word, and so did 26 of 27 tests of accesses.
The other one needs an access in place. But there were two objections:

- The atomic has given 40, which the rank may have passed on as a ticket, and the word would later give that ticket again. So we hold 42 to be
  the safer result. An accumulate gives no old value, and there this argument does not apply.
- No write access to mirrored memory would be in place, and each would take as much memory again. In place, the store has overwritten the
  value that the mirror holds, so the rank cannot work out the 2. Nor can it send the term, which a repair that copies the 42 would count twice.

**Verdict.** The model has said since before `6bee394d` that such a store stays. The script demanded what was never promised.

- For an atomic, 42 is the only right answer. The word began as 0, and a fetch-add of 2 gave 40. Every serial order of that has the store
  before the atomic, and ends with 42. With 2, a failure would take back what was seen. The only ways out are an atomic that does not see
  its rank's store, which was a bug, or one that is refused, which breaks programs that follow the model.
- For an accumulate, 42 and 2 both come from serial orders, and the term counts once in each. So this half is a trade, and not beyond any fix.
  Always 2 costs the second objection above: a copy of every write access to mirrored memory, to serve a rank that dies in one.

**Test.** [`bounds.atomic_keeps_dead_ranks_store`](../../tests/bounds/atomic_keeps_dead_ranks_store.sh), in place and in a copy. It asserts the old value
40 and the 42, that a later store to that word is undone, that a fenced accumulate counts once, and that the store beside them is undone.

**Attack.** A reviewer who did not write it ran the script and its control. This page had called a fix impossible, since another rank may have
read 42. But no other rank may use the bytes of an open access, so the reviewer rewrote the argument.

## Later: a write access takes a copy

The other two cases were bugs: the store stayed after an accumulate, and all stores stayed if the mirror was lost meanwhile or the job had one node. In a copy none of that happens,
so the result also depended on the path.

**Fix.** A write access to mirrored memory works on a private copy, if all ranks of the machine could take four such. Small ones always do. `FERRY_WRITE_IN_PLACE=on` turns that off.

| Option that lost | Why |
|---|---|
| Always a copy | A program that opens its whole part on a full machine would be killed, or refused |
| In place, with the old bytes where the agent can find them | It takes the same room, and each accumulate would have to change both in one step |

Without room the access is in place as before, and that cannot be mended. Once the mirror is lost and the store is made, the old bytes exist only if somebody has copied them.

**Tests.** `stories.dead_ranks_stores_go_without_a_mirror`, and the script above now demands 2. The fault tests, and two more jobs of the behaviour suite, set the setting, so that they go on testing accesses in place.

**Cost.** The memory, and one more copy when the access begins. An access of 4 MiB with its fence took 2.9, 2.5 and 2.5 ms, against 2.3, 2.1 and 2.2, at a load of 180.

**Attack.** An independent test mixed stores, puts and gets under long accesses, in copies and in place, and both agreed with its model. But [many copies took nearly all room](copies_of_accesses_take_all_room.md).

**An attempt to refuse instead.** `open.stores_in_place_outlive_their_rank` shows both cases without room. A write access to mirrored memory gave `FERRY_ERR_NO_MEMORY` where it would have been in place, and the script passed.
But `stories.copies_of_accesses_leave_room` then failed: its rank opens 200 MiB of its own memory with 200 MiB to spare, and no rank dies. `9c759a98` lets every such program run, and its documents say that these stores may stay.
So a refusal would end sound jobs. To refuse only the accumulate would end fewer, but would break the rule that a rank's calls see its stores, and would not mend the loss of the mirror.

## At last: always a copy, or a refusal

The objection above weighed a loud refusal against a silent wrong word, and chose the wrong word. It was reversed. A write access to mirrored memory is
never in place now, and `FERRY_WRITE_IN_PLACE` is gone. So is all that served it: the holds for writing, the fetching of a dead rank's bytes from the mirror, the
damaged state of a copy, `Action::stored`, the relaying of writes under an access, the wait in `ferry_access_end`, and the two steps by which a move waited for such accesses.
A write access no longer holds a drain up. Unmirrored memory is still written in place, since nothing is promised of a dead rank's stores there.

**When is there no room?** The old test only chose a path, so it could be timid. As a refusal it could not.

| Rule | With 200 MiB to spare and 32 ranks, one rank may open | Verdict |
|---|--:|---|
| The old one: room for four copies in every rank | 1.5 MiB | It would refuse sound programs on machines that are far from full |
| Only a failed `malloc` | Anything | Linux overcommits, so a rank would be killed instead of refused |
| Room for one copy in every rank | 6 MiB | Safe if all ask at once, but needlessly so for one rank with one large part |
| **Half of the spare memory, taken in shares** | 100 MiB | Chosen |

The figures are worked out, not measured. A rank that needs more than a share (the spare memory over twice the machine's ranks) touches one share and asks the kernel again. So ranks that ask at once see each other's
pages, and no shared account is needed. With ample room that is one question, as before.

**Who else is affected.** Python's blocks bring their own memory, and its panels only read. `libarmci` uses pointers into unmirrored memory. None of them reaches the rule.

**Tests.** [`stories.write_access_needs_room_for_a_copy`](../../tests/stories/write_access_needs_room_for_a_copy.sh), and `stories.copies_of_accesses_leave_room`, which now expects the refusal.
The fault tests and the check had forced the deleted path, and take the default one now. The check no longer excuses such stores after a silence or a failover.
The simulator's access is now a read in place and a put. Stories that had used a write access only to hold a move up use a slow copy or a spoilt link instead.

**Attack.** An independent test killed a rank or its node inside a write access in Python, with and without a sum under it, on its own memory and another node's. No store stayed.
Eight ranks opened their parts at once with 200 MiB to spare, in a shown control group that followed their true use. With 12 MiB each all succeeded. With 40 MiB one did and seven were refused, at a peak of 182 MiB.
So they do not overrun the machine, but refuse each other more than they must.
It found one needless break: an access to *another* node's memory had always had its copy, and was now refused on a full machine. No store of such an access ever stayed. The rule now holds only on the node that serves the memory.
