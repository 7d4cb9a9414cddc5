# A short pause expelled a warned machine whose ranks still ran

**How it showed.** This is K6. A warned machine had handed over its memory while its rank finished a step. A pause of 3 s expelled
it. A watcher that was itself cut off for a lease did the same.

**Cause.** An emptied machine was expelled after one lease, whatever its ranks did.

**Fix.** That is done only once the log says that all its ranks have gone.

**Test.** The simulator's `Expelling.AWarnedNodeWhoseRanksStillRunOutlastsAPause` and
`AWarnedNodeWhoseRanksStillRunOutlastsItsWatchersCut`.

**Cost.** If a machine is taken away while its ranks run, the others wait `FERRY_EXPEL` for it.

**Attack.** A reviewer who did not write it ran the case again, and the check's `leave` and `trouble_in_leaving` with ranks that
work on. Nothing broke. But the check had lost its limit on how long such a machine is waited for, and has one again.
