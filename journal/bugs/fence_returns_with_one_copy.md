# Bound: fence returns with one copy

**How it showed.** One node of two has crashed. A fence then returns, with the warning `FERRY_ERR_UNPROTECTED`, though its data has one copy.
The same goes for nodes without room for a mirror.

**Cause.** There is nowhere to put a second copy.

**Fix.** None is possible for what is left. Writes wait wherever the job can tell that a second copy may come: for a silent node, for
[a move's room or a second try](passing_lack_of_room_unprotects.md), and for [a full machine](full_machine_unprotects_at_once.md).

To wait without limit would stop the job for good. Only the program can make room, by freeing memory or ending a phase, and each of those
calls begins with a fence. Nor could it save its data, since a save does too. So waiting would keep the one copy from ever reaching a disk,
where the warning lets the program put it there. The copy is made as soon as there is room, and the warning then stops.

A job of one node gives no such status. No rank outlives that node, so none can miss what was fenced. `ferry run --survive` now says at the
start that such a job has one copy (`AJob.OfOneNodeIsToldThatItCannotSurviveIt`).

**Test.** `open.fence_returns_with_one_copy`, which is expected to fail.

**How it ended.** The argument above was read again, and holds. The case is [not promised](../../docs/not-promised.md). The script that was
expected to fail has gone, and `Crash.TheLastNodeCarriesOnUnprotected` asserts what is documented.

**A second look,** by a tester who wrote neither. The argument holds, and the test asserts the status of a flush and a fence, and the data.
