# After a reset, a get could wait behind another rank's held writes again

**How it showed.** In the simulator. One machine of two was paused, and a rank's two puts were held, with its get behind them. Its connection
was reset. A neighbour's sealed get was then not sent for as long as the writes were held.

**Cause.** The reset shut the stream's throttle, which only answers open, and held writes get none. The second put so counted as unsent, the get
behind it could not go, and it stood first in the queue of gets. A get that had been refused once could wait there too.

**Fix.** While writes are held, neither throttle applies (`Stream::send_unsent`). No write is really sent then.

**Test.** `Service.AGetPassesHeldWritesAfterAReset`.

**Cost.** None.

**Attack.** A reviewer who did not write it read every change of both throttles' counts, and found them balanced, also across a reset and the end of
the hold. A get still follows its own rank's writes, merged ones included. They ran the simulator's scenarios and seeds, and wrote no new case.
