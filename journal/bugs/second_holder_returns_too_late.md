# The second of two last holders was expelled as their cut healed

**How it showed.** `lifetimes.last_holders.cut` failed under ThreadSanitizer, once in CI and once in 30 runs. `FERRY_EXPEL` is two leases there.

**Cause,** by reading. When one holder returns, the other is spared for `FERRY_EXPEL`. But a node may need four leases to dial anew and pass its trials.
We first suspected the longer patience of connections that follow a reset. With a lease of 650 ms, `ecee67b3`, which lacks that, failed once in 30 runs, and the new code never.

**Fix.** It is spared for at least those four leases. Nothing changes with the default `FERRY_EXPEL`.

**Test.** The same one, unchanged. The fault is too rare for its passing to prove the cause.
