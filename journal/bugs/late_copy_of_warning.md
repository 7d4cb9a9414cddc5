# Open: a copy of a warning that is read late counts as a second one

**How it showed.** Two machines of four got SIGTERM, and SIGHUP just after their launchers had passed that on. Each launcher then waited half a second
for a full pipe to take its message. Both ended their nodes at once, and a fenced word that only those two held was lost. Without the SIGHUP, both handed their memory over.

**Cause.** A signal carries no time, so the launcher times it when it reads it. A copy that comes after the passing on must be read within 50 ms.
By reading, a pause or a slow folder can delay that too.

**Fix.** None was tried: it was found too late for a change of the launcher to be attacked. A thread that only takes signals would time them rightly, except in a pause.
A much longer window would be simpler, but would swallow a second warning that was meant.

**Test.** [`late_copy_of_warning.sh`](../../tests/open/late_copy_of_warning.sh), which is expected to fail.

**Cost.** None, as nothing was changed.
