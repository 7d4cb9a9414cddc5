# A copy of a warning that was read late counted as a second one

**How it showed.** Two machines of four got SIGTERM, and SIGHUP just after their launchers had passed that on. Each launcher then waited half
a second for a full pipe to take its message. Both ended their nodes at once, and a fenced word that only those two held was lost.

**Cause.** A signal carries no time, so the launcher timed it when it read it. If it was busy or paused, a copy seemed to have come late.

**Fix.** Signals are no longer timed. Once it has passed a warning on, the launcher waits 50 ms and drops the copies that have come. What it
reads afterwards was sent later. And only SIGTERM can be a second warning, as the documents say.

**Test.** `launcher.AWarning.CountsOnceThoughItsCopyIsReadAfterAPause` and `launcher.Leaving.AHangUpIsNoSecondSigterm`. The first case was
run again, and nothing was lost.

**Cost.** A warned machine begins to hand over its memory 50 ms later. SIGHUP no longer hurries it.

**Attack.** A reviewer who did not write it warned two machines of four with SIGTERM, SIGHUP, SIGINT and SIGUSR1 in several orders, also across pauses,
and read the fenced words afterwards. Copies counted once, and a real second SIGTERM counted. Sixty launchers that were warned as they started all ended.
The launcher's tests of SIGTERM were also run on two cores under ThreadSanitizer. One order [still lost data](sigterm_after_hang_up_counts_twice.md).
By reading, a second SIGTERM that is sent during a pause in those 50 ms is dropped too, and must be sent again.
