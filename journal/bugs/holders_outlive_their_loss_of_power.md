# A test's two holders outlived their loss of power

**How it showed.** `lifetimes.unlaunched_cuts.holders` failed once at a load of over 150. Node 0 never said that it was waiting for a last copy.

**Cause.** The test cut two nodes off, then looked up their agents, and only then killed them. They could still reach node 0 meanwhile.
If that takes a lease, the memory that they share can get a copy there, and rightly nobody is waited for. A delay of 1.2 s gave the same output.

**Fix.** The test stops both agents at once before the cut. Its limits and demands are as before.

**Test.** The same, also with that delay put in.

**Cost.** None.

**Attack.** A reviewer who did not write it compared the two versions, and ran the new one three times on two cores. Node 0 meets the same
silence, and every limit and assertion is unchanged. The old order did not always set the scene that the test describes.
