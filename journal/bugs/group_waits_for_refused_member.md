# A group waited for a member whose call had been refused

**How it showed.** K30. One member passed a malformed set, or the handle of a freed segment. It alone was refused, and went on. The others
waited in that call without limit; for good, if the first now waited for anything from them.

**Cause.** `ferry_alloc_group` and `find_together` returned without telling the agent. Such a call names no group that it could enter.

**Fix.** The rank counts these strays until its next collective. Once a member has waited for `FERRY_TIMEOUT`, the round's queries say so,
and how many strays that member had made itself. An agent whose rank has made more takes one for a refusal in that round, and keeps the
rank's next call for the next round. So members that all make the same mistake, and then the right call, still wait for each other.

**Test.** `faults.AGroup.DoesNotWaitFor*`. Two more guard against answering too readily: `StaysInStep*` and `WaitsForASlowMember*`.

**Cost.** A query's header has changed. Nothing tells which group a stray was meant for. So a rank that makes one, and then is a whole
timeout late for another group, gives that group `FERRY_ERR_ARGUMENT`. Well-formed sets that differ are still different groups.
