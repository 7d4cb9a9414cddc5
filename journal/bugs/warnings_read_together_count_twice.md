# Two warnings that were read together counted twice

**How it showed.** A launcher found both SIGTERM and SIGHUP waiting, and its messages went to a pipe that was full for a while. It ended its
node at once, without moving its memory.

**Cause.** The second signal was timed when the launcher came to act on it, which was after its message about the first.

**Fix.** Signals that are read together are judged alike.

**Test.** `launcher.Leaving.WarningsThatAreReadTogetherCountOnce`, which is the first case.

**Cost.** None.

**Attack.** A reviewer who did not write it ran the test under AddressSanitizer, with that of a real second warning, which still counts.
A copy that came later [could still lose data](late_copy_of_warning.md).
