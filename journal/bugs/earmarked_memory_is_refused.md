# A copy that was accepted could not be filled

**How it showed.** Suspected from reading, and then shown on the heap alone. A repair could begin again for ever on a machine that
had just enough for it.

**Cause.** `Heap::reserve` demanded 16 MiB to spare even for a copy's last bytes, which `earmark` did not. And it let other
allocations take what was earmarked.

**Fix.** Earmarked bytes need only themselves. All others must leave what is earmarked free.

**Test.** The scenario `Room.WhatIsEarmarkedCanBeTakenAndByNobodyElse`.

**Cost.** On a nearly full machine, `ferry_alloc` may be refused during a repair where it used to take the repair's room.

**Attack.** A reviewer who did not write it only read it, and found nothing.
