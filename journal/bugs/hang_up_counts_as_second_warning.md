# A hang-up right after a warning counted as a second one

**How it showed.** Two machines of four got SIGTERM and, 2 ms later, SIGHUP, which is how systemd ends a session. Both launchers ended their
nodes at once, and the memory that only those two held was lost.

**Cause.** A copy of a warning that came while the launcher was passing the first on was dropped only if it was the same signal.

**Fix.** Either kind of warning is dropped then.

**Test.** `launcher.Leaving.AHangUpRightAfterAWarningIsTheSameWarning`. The first case was run again by hand, and nothing was lost.

**Cost.** None.

**Attack.** A reviewer who did not write it ran the test under ThreadSanitizer, and sent real second warnings, which still count.
Both signals at once, with a slow reader of the messages, [still counted twice](warnings_read_together_count_twice.md).
