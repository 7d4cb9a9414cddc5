# Open: a sealed get waits for etcd's election

**How it showed.** The tester who checked the promises found it, in seed 80108. One of three machines was paused, and it led the job's etcd.
Gets of its sealed memory took 2.2 to 2.5 s, where they take 0.15 s if another machine leads. No value was wrong.

**Cause.** A reader asks the mirror only while the view store vouches that the reader's own node is still in the job. That lapses in the election.

It also lapsed for the 1.5 s in which a machine [waits after an outage of etcd](etcd_comes_back_old.md). In one run of `check.machines` a node was cut off 0.8 s after such an outage,
and two gets took 0.66 s, where its rule allows 0.65 s. That wait kept answers right, so the rule was made to count a get's time from its end. [Asking the other launchers](../recall.md) has replaced the wait, and takes a few round trips if all answer. So the rule is
as strict as it first was, and `sealed-after-outage` has gone. The election in the job's own etcd is what remains open.

**Fix.** None was tried. Without the store's word, a node that has been expelled could read sealed bytes that have since been overwritten.

**Test.** [`open.sealed_get_waits_for_election`](../../tests/open/sealed_get_waits_for_election.sh), which is expected to fail.

**Attack.** A tester who did not write it checked the change to the rule `sealed-prompt`. It may stand, but it excuses a shortfall of the system, and is not a rule that was simply wrong.

- The records bear out the cause. All nine slow gets that began just after the cut ended together, 1.53 to 1.57 s after etcd served again. The outage had lasted 5.3 s, so the older wait after 5 s applied too.
- [clusters.md](../../docs/clusters.md) states the wait, and no machine can safely be confirmed during it. So the old rule could not be met in that time. But it did follow [model.md](../../docs/model.md), which excepts only the time in which the view store is down.
- A get that begins during the wait does not turn to the mirror when the wait ends. `SealedGets::submit` leaves it to the stream, where it waits for the failover. With a lease of 3 s such gets took 2.4 to 3.1 s,
  and broke the new rule; those after the wait took under 0.1 s. That part could be fixed, and has not been. With the check's leases of 0.5 and 1 s the failover mostly comes within the new limit, so for these gets the rule shows little.
- The 1.9 s cannot be cut to 1.5 s as the system is. In six cuts aimed at the end of the wait, with a lease of 1 s, one get ended 2.33 s after the outage, and the limit is 2.55 s. A drawn job may still exceed that, rarely.
  Gets that begin after the 1.9 s, or after any other fault, are judged as before.
- It could be stricter in two ways. It also excuses gets after an outage too short to cause a wait. And it passes them silently, where other known issues are counted and printed.
  Both have been mended since, and such gets are counted as `sealed-after-outage`.

`check.machines` then passed nine times in nine, on a busy machine. Reading its five scripts showed no other rule that these waits could break.
