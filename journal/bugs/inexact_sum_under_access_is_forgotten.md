# An inexact sum under an access was forgotten when its writer died

**How it showed.** In a review of [write_under_access_never_times_out](write_under_access_never_times_out.md). A rank took an exact sum out
of its range under its own write access in place, ended the access, and was killed. The survivors read a rounded sum, and no call warned.

**Cause.** The copies were sent only the outcome, so they had no [record of the rounding](phase_forgets_inexact_sum.md).

**Fix.** The write carries the receipt of the sum, marked as inexact, and a merge keeps the mark. Where nothing is sent, the rank
makes the record itself.

**Test.** `AnInexactSum.UnderAnAccessOfAFailedRankIsReported` and `WithAStoreOfAFailedRankIsReported`.

**Cost.** None.

**Attack.** A reviewer who did not write it took the last element of a 640 KB sum out of its range and back, and killed the writer. The access
was whole, nested, or on the end of the sum only; the memory was the writer's or another's, mirrored or not, on one node or three. A survivor was
warned in all 24 cases, and in none of 8 that stayed in range. The mark in a merge was only read.
