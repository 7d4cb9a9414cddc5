# A refused allocation kept the part of a rank that died in it

**How it showed.** K49. A rank died in an allocation that was then refused. Its part took up room for the rest of the job, so that an
allocation which would have fitted was refused.

**Cause.** After a refusal each rank dropped only its own part.

**Fix.** A refused allocation is [freed as any segment is](freed_part_stays_for_ever.md). If the ranks' calls differed, they cannot meet
again, and each drops the parts of all that have failed.

**Test.** `Room.ARefusedAllocationKeepsNoPartOfARankThatDiedInIt`.

**Cost.** A refusal takes a fence and a round more. Not measured.

**Attack.** A reviewer who did not write it read the change, and ran its test under both sanitizers. They found no fault.
