# A long lease ended a healthy job

**How it showed.** With `FERRY_LEASE=3min`, or `FERRY_EXPEL=200ms`, every node found the others silent.

**Cause.** Pings go every quarter of a lease, and the time between two answers counts as silence.

**Fix.** `FERRY_EXPEL` below two leases is refused, with the reason. Unless set, it is at least four leases. The default lease is
not doubled beyond half of it.

**Test.** `launcher.Run.RefusesToExpelSoonerThanTwoLeases`, and the simulator's `DefaultLease.StaysWithinHalfOfTheTimeToExpel`.

**Cost.** Such settings are refused.

**Attack.** A reviewer who did not write it ran the case again, and the simulator at the least `FERRY_EXPEL` that is allowed. That
showed [a loss](survivor_expelled_before_crash_is_noticed.md), now mended.
