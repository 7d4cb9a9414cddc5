# Giving memory back aborted a process that was out of mappings

**How it showed.** Suspected from reading, and then shown: under `mlockall`, at `vm.max_map_count`, `discard_pages` failed its
check.

**Cause.** Locked pages cannot be discarded, and unlocking a part of a mapping splits it, which the limit forbids.

**Fix.** If that fails, the whole mapping is unlocked, which needs no split.

**Test.** `limits.SharedReservation.CanBeDiscardedWhileLockedAndOutOfMappings`.

**Cost.** In that case, more of the node's memory is unlocked than was given back.

**Attack.** A reviewer who did not write it read it, and ran its test four times on two busy cores. Nothing came of it.
