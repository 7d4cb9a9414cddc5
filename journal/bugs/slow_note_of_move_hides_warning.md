# A launcher that was noting a move of the log missed its warning

**How it showed.** `launcher.Leaving.AKeepersSlowNoteOfAMoveDoesNotOverwriteItsSuccessors` failed now and then on a loaded
machine. Machine 1 had taken over the log, and never passed its SIGTERM on.

**Cause.** There were two. A launcher that takes over the log notes that in the shared folder, and did so in its only loop. While
the folder hung, it passed no signal on and reported no death. The test makes the folder hang, and meant to warn the machine before
that, by stopping the old keeper. But `kill` returns before a process has stopped, so under load the move could come first.

**Fix.** The note is written from a thread. The launcher still announces the move only once the note is there, so a successor's
note comes later. In the tests, `Child::signal` waits until a SIGSTOP has taken effect.

**Test.** The same test now always warns the machine while its note hangs, and so failed every time before the fix. As before, the
machine's leaving reaches the new log before the note is done, and the test demands the successor's note in the end.

**Cost.** None.

**Attack.** A reviewer who did not write it read the change, and checked that the test still makes the same demands. A machine that misses a move
[did not find the note](short_cut_misses_move_of_log.md), which has been mended.

A second reviewer put back the test's first order of events, a warning between the offer and the move. It now runs in both orders.
