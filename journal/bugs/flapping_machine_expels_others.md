# A machine whose link flapped expelled healthy nodes

**How it showed.** The link of one of three machines was down for 4 s and up for less than one, again and again. Its nodes
expelled nodes of the others.

**Cause.** A node that has just heard nobody may not expel. But a node always hears those of its own machine.

**Fix.** Only other machines are witnesses. A node that has heard none of them gives way for `FERRY_EXPEL`, and one that has
lacked the store for four leases.

**Test.** The simulator's `WholeMachines.OneWhoseLinkFlapsExpelsNobody`.

**Cost.** A crash during such an outage is reported up to `FERRY_EXPEL` later.

**Attack.** A reviewer who did not write it ran the case again, and simulated flapping machines with full nodes and several ranks
on each, and rows of short faults. No healthy machine lost a rank.
