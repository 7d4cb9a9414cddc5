# Each use of a slow folder waited a lease for a machine that was dead

**How it showed.** On the rig, with three machines, the log in the folder, and a lease of 1 s. One lost power. With syncs of 0.7 s, a fence took 8.2 s, and 3.8 s on `6bee394d`. With 0.3 s
for each opening of a file it took 16.4 s, and 5.8 s.

**Cause.** A call to the folder that takes half a lease is an absence, and the launcher [asks the others](../recall.md) after it. The dead machine got a whole lease each time, and a
failover is several events in a row.

A second cause was found by reading. In a job of over eight machines, a keeper that is no deputy has three others ask for it. They gave their verdict only once they knew as much as anybody.
But they read the log from that keeper, which shows nothing until it has a verdict. So each slow write cost it a lease and a half, even with no machine dead.

**Fix.** A machine that has not answered when most have counts as silent until it is next heard. It then gets a quarter of a lease, once most have answered again. Without those two
majorities, [a machine that was cut off](short_cut_forks_restored_etcd.md) would take all others for silent. A deputy need not know as much as the one for whom it asks.

**What remains.** The first question after a loss of power waits a whole lease, and on two machines each does.

**Test.** In the simulator, `AnAbsence.CostsLessThanALeaseIfTheDeadWereSilentTheLastTimeToo` and `OfAKeeperIsNotProlongedByDeputiesThatKnowLess`.
`TakesNobodyForSilentWhomAMachineHasMissedWhileItWasCutOff` guards the first majority.

**Cost.** If the only machine that knows what a store has lost was silent the last time, it has a quarter of a lease to answer, and not a whole one.
