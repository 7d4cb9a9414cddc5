# A large pool that was cramped refused its first op

**How it showed.** By reading, and then in a test of the pool alone. With a `FERRY_STAGING` near 1 GiB every op weighs 1 MiB, which is all that a cramped pool has.
So an empty pool refused, and the caller looked for the oldest op in an empty list. In real runs it found a stale one, slept four times, and went on after a sign of life.

**Cause.** The weight that makes ops and pages run out together in the whole pool was also held against the few pages of a cramped one.

**Fix.** An op asks for at most a quarter of the pool that it is taken from.

**Test.** `limits.Of/BuffersUnderRecalls.AnEmptyPoolRefusesNothing`.
