# A wait for a signal polled on after the signal had come

**Found by** an independent test of [the distrust of clocks](stale_get_after_frozen_clock.md), which had brought it. No release has it.

**How it showed.** Two ranks on two machines sent a signal back and forth. A round trip took 1,149 and 1,171 µs, and 285 and 291 in the
last release.

**Cause.** `ferry_wait_until` polls with `LocalPath::begin_read` until the word is mirrored. That now always fails where the lease is in
doubt, so the rank polled for all of `FERRY_SPIN`.

**Fix.** The poll drops the doubt. It only decides when to look again, and each look is a get, which asks the mirror. The round trip
then took 626 and 557 µs, at a load of about 80. The rest is the cost of those gets.

**Test.** [`stories.signal_ends_a_spinning_wait`](../../tests/stories/signal_ends_a_spinning_wait.sh) counts processor time, which load does not
stretch. A rank that has chosen to sleep instead of polling hides the bug, so the test can miss it.
