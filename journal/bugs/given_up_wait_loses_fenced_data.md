# A wait that was given up put fenced data out of reach

**Found by** the same test as [the healthy barrier that ended](outage_ends_wait_for_computing_rank.md).

**How it showed.** A collective ended after `FERRY_GIVE_UP`, and every later call gave `FERRY_ERR_EXPELLED`. If that befell all ranks, the memory was whole and nobody could read it.

**Cause.** To give up a wait was the same as to fail. But the others hear of that only when the rank detaches, and finish no later collective before.

**Fix.** Such a rank may still get and gather, and so copy out what cannot be replaced. The agents keep the memory for as long as it stays. Only a segment that the call was to
free or unseal is refused, since the others may have done that. It still cannot write, or make a collective.

**What lost.** To stay in the collective and call it again. [The design](../one-deadline.md#collectives) says why.

**Test.** `stories.given_up_wait_loses_fenced_data`.

**Cost.** A get reads one more flag. That was not measured.

**Attack, by an independent test.** A Python rank that had left read whole, strided, indexed and sealed arrays, and by request, while the launcher was stopped. All values were right.
