# A restore was refused for another thread's lost write

**How it showed.** K47. A thread wrote to unmirrored memory on a node that crashed, while another restored. The restore made
no segment.

**Cause.** It took any `FERRY_ERR_LOST` of its closing fence for a loss of its own memory.

**Fix.** It gets one byte of each part that it has restored, and fails only if that is lost. The other loss is still
reported, with the segment made.

**Test.** `Saves.AreRestoredWhileAnotherThreadLosesAWrite`.

**Cost.** One get for each part.

**Attack.** A reviewer who did not write it read whether a loss can slip past the get, and ran its test four times on two
busy cores. Nothing came of it.
