# A newcomer that stored through a pointer too early died without a word

**How it showed.** It was a known issue: SIGSEGV, in a line that is right for every other process.

**Cause.** Its parts are read-only until it has reached the entry point.

**Fix.** While they are, the library has a handler for SIGSEGV. It explains a store into them, puts the earlier handler back, and lets the
fault happen again.

**What lost.** A hint from the launcher, which cannot tell this from any other crash.

**Test.** `tests/stories/newcomer_dies_without_a_word.sh`.

**Cost.** None.
