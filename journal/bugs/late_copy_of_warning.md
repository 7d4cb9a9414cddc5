# A copy of a warning that was read late counted as a second one

**How it showed.** Two machines of four got SIGTERM, and SIGHUP just after their launchers had passed that on. Each launcher then waited half
a second for a full pipe to take its message. Both ended their nodes at once, and a fenced word that only those two held was lost.

**Cause.** A signal carries no time, so the launcher timed it when it read it. If it was busy or paused, a copy seemed to have come late.

**Fix.** Signals are no longer timed. Once it has passed a warning on, the launcher waits 50 ms and drops the copies that have come. What it
reads afterwards was sent later. And only SIGTERM can be a second warning, as the documents say.

**Test.** `launcher.AWarning.CountsOnceThoughItsCopyIsReadAfterAPause` and `launcher.Leaving.AHangUpIsNoSecondSigterm`. The first case was
run again, and nothing was lost.

**Cost.** A warned machine begins to hand over its memory 50 ms later. SIGHUP no longer hurries it.
