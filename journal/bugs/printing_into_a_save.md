# What a program printed went into a save

**How it showed.** K13. A program closed its standard output after `ferry_init`, and a thread went on printing. The save gave
`FERRY_OK`, removed the earlier one, and could not be read.

**Cause.** Closed streams were filled only in `ferry_init`, so a later descriptor could take the number of one. So could a
rank's own socket, the file behind a large deferred write, and Python's exports.

**Fix.** All of these fill closed streams first. Moving the descriptor afterwards would leave a moment in which to print. If
a stream is closed between the filling and the opening of a save's file, that save fails and the earlier one stays.

**Test.** `Saves.TakeNothingThatIsPrintedToAStreamThatWasClosed`, `ClosedStream.DoesNotBecomeARanksOwnSocket`, and
`test_hdf5_is_synced_and_takes_nothing_that_is_printed` in `saves_test.py`. The deferred write's file has no test.

**Cost.** Three `fcntl` calls for each file, and for each look for a dialled socket. Not measured.

**Attack.** A reviewer who did not write it ran the reproducer, and ran its test four times on two busy cores. Nothing came
of it.
