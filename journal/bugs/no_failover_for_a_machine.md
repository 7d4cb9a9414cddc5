# Nobody took over from one of two machines

**How it showed.** One of two machines with two nodes each crashed. For 32 s all mirrored memory gave errors.

**Cause.** A node that misses most of its partners doubts its own hearing for `FERRY_EXPEL`, and it counted nodes. A second crash
in a small job met the same doubt, since the first still counted.

**Fix.** Partners that fail together are one witness (`core/liveness/witnesses.h`). If only one more node or machine has fallen
silent since the earlier ones, the doubt lasts four leases.

**Test.** The simulator's `WholeMachines.OneOfTwoCrashesAndTheOtherTakesOverAtOnce`,
`ASecondCrashIsTakenOverBeforeTheFirstIsExpelled` and, for the same mistake in `StoreMonitor`,
`OneOfTwoThatHasLostTheStoreIsExpelledInTheEnd`.

**Cost.** A node pings up to two more nodes, so as to hear two other machines.

**Attack.** A reviewer who did not write it ran the case again, and 6,000 seeds of the simulator in which a machine crashed, was
cut off or half failed for good. No rank was left waiting.
