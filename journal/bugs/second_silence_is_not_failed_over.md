# Open: second silence is not failed over

**How it showed.** Two nodes of four fall silent, a lease and a half apart. Nobody takes over the second one's memory for FERRY_EXPEL,
though its mirror is healthy and reaches the view store. Gets time out, and it has one copy that is up.

**Cause.** Hearing::length_of_doubt takes two silences within three leases for a fault of the node that notices them.

**Fix.** None yet. The script says what is known.

**Test.** [`open.second_silence_is_not_failed_over`](../../tests/open/second_silence_is_not_failed_over.sh), which is expected to fail.
