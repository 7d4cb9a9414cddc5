# Open: starved job nearly stops

**How it showed.** Perhaps K40. A job without any fault is so short of cores that a node waits longer than a lease for its turn. It nearly
stops, though with a long lease it ends in seconds. This was first seen with 64 nodes on one core and a lease of 400 ms.

**Cause.** not known. Needless failovers and repeated requests seem to add to the load that causes them.

**Fix.** None yet. The script says what is known.

**Test.** [`open.starved_job_nearly_stops`](../../tests/open/starved_job_nearly_stops.sh), which is expected to fail.
