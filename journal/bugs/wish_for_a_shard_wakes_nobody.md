# A rank's wish for a shard did not wake the conductor

**Seen.** With `FERRY_LEASE=10min`, a job's first allocation of sums once took 75 s, which is two of the conductor's ticks. It was never released.

**Cause.** A rank rings only a conductor that says that it sleeps, and the conductor then looks once more for work. That look covered ops, but not `wanted_shard`.
A wish that came while the conductor polled after the round before thus waited for the next tick: 62 ms with the default lease.

**Fix.** The last look before sleep covers the wish too. Fault tests with a long lease and a pool would time out without it, but none forces the race.
