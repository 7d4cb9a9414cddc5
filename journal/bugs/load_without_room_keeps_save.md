# A load that lacked room counted as having got its save

**How it showed.** A lead from an independent test of the saves. A program that starts afresh after any error of `ferry.load` replaced a whole save when the error was `NoMemory`.

**Cause.** The opening counted, and only `FERRY_ERR_DISK` from a read undid it. Python allocates its arrays itself, so the library never heard of that failure.

**Fix.** A `ferry_saved_restore` that gives no segment undoes the opening, unless its arguments were wrong, as for a job of another size that then reads instead. Python's `load` says when it has failed.

**Test.** `stories.load_without_room_keeps_save`.

**Cost.** A program that gets `FERRY_ERR_NO_MEMORY` and then reads the parts itself must open the save again before it saves there.

**Attack.** An independent test let a load fail for memory, for the number of ranks, and for a file that only a rank missed which then died. The save stayed each time.
