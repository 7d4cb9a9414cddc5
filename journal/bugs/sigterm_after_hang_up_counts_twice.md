# The first SIGTERM counted as a second one if a SIGHUP had come before

**How it showed.** Two machines of four got SIGHUP, as when a login ends, and one SIGTERM 200 ms later. Both ended their nodes at once,
while their memory was still moving. A fenced word that only those two held was lost.

**Cause.** The launcher took any SIGTERM after a warning for a second one, though the warning may have been a SIGHUP.

**Fix.** It remembers whether it has had a SIGTERM. The first never hurries it, and neither do the copies of that one.
The ranks have been warned already, so they get no further signal.

**Test.** `launcher.Leaving.ASigtermAfterAHangUpIsNoSecondOne`, which fails without the fix, and `ASecondSigtermCountsAfterAHangUpToo`.
The first case was run again, and nothing was lost.

**Cost.** After a SIGHUP, it takes two SIGTERMs to end a machine at once, and the first holds the launcher up for 50 ms.

**Attack.** A reviewer who did not write it sent SIGHUP, SIGTERM, SIGINT and SIGUSR1 to two launchers of four, in 39 jobs with various orders,
gaps and pauses. In the 28 with one SIGTERM, or copies of it, both machines left in good order, and every fenced word was kept. A real second
SIGTERM ended them at once in all five tries, and SIGINT ended the job in all six.
