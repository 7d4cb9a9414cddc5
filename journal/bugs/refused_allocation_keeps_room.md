# Open: refused allocation keeps room

**How it showed.** K49. A rank dies in an allocation that is then refused. Its part takes up room for the rest of the job, so that an
allocation which would fit is refused.

**Cause.** after a refusal in Allocation::create each rank drops only its own part.

**Fix.** None yet. The script says what is known.

**Test.** [`open.refused_allocation_keeps_room`](../../tests/open/refused_allocation_keeps_room.sh), which is expected to fail.
