# A 32-bit compare-and-swap stored though the values differed

**How it showed.** An independent test of the clients expected 2^32 in a word that held 0. The call gave the old value 0, which says that nothing was stored, but it had stored.

**Cause.** Operands were cut to 32 bits without a check.

**Fix.** All three atomics refuse an operand that does not fit, as `ferry_wait_until` and Python do. Comparing in 64 bits lost: a caller with a `uint32_t` from 2^31 on would loop for ever.

**Test.** [`stories.narrow_atomics_refuse_wide_values`](../../tests/stories/narrow_atomics_refuse_wide_values.sh).

**Cost.** A program that passes a large `uint32_t` must cast it to `int32_t`.

**Attack.** An independent reading looked for the same mistake in signals, Python and `libarmci`. The first two check the range, and the last passes an `int`.
