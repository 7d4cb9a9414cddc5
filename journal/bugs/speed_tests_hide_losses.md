# Speed tests in a row hid a lossy link

**How it showed.** `faults.shedding.lossy` failed in CI: a link that lost a tenth of its packets was not called slow within 12 s. Of 12 runs of `6bee394d` none failed, but the
slowest took 10.1 s, so the tail is old. We first suspected the busy machine, the rig and the smaller probes.

**Cause.** A trace of each reading and verdict showed it. Every node lags behind a lossy link, so each held inquiries of its own, and each inquiry tests all four. A test blinds the count
of lost packets for itself and a lease more. In the failing runs the lossy node had no reading at all for ten seconds, and shed about a second after its first three.

**Fix.** For eight leases after a node's link was tested, for whoever asked, mere lag is no ground for an inquiry, unless the job has fallen to a third of what that test measured.
Losses, a series that has begun, and being outdone by the asker still are.

| Leases without an inquiry | Runs, 14 to 16 at a time | Failed | Median, s | Slowest three, s |
|--:|--:|--:|--:|---|
| 0 | 16 | 3 | 5.3 | over 12 |
| 4 | 28 | 0 | 4.2 | 8.2, 9.4, 11.1 |
| **8** | 28 | 0 | 3.8 | 7.0, 8.2, 8.2 |

**Test.** `faults.shedding.lossy`, unchanged.

**Cost.** A link of a sixth of the speed was shed after 2.9 to 4.0 s in six runs, against 2.3 to 4.1 with four leases. Fewer inquiries may win back some of
[what they cost on uneven links](../overload.md#what-sheddings-tests-cost), which was not measured.

**Review.** By reading, a slow link whose first test was lucky waits about nine leases for its next, where it waited two. And a job that uses under a third of its links is never held
back, so tests in a row can still hide its losses.
