# A group waited for a member whose call had been refused

**How it showed.** K30. One member passed a malformed set, or the handle of a freed segment. It alone was refused, and went on. The others
waited in that call without limit; for good, if the first now waited for anything from them.

**Cause.** `ferry_alloc_group` and `find_together` returned without telling the agent. Such a call names no group that it could enter.

**Fix.** The rank counts these strays until its next collective. Once a member has waited for `FERRY_TIMEOUT`, the round's queries say so,
and how many strays that member had made itself. An agent whose rank has made more takes one for a refusal in that round, and keeps the
rank's next call for the next round. So members that all make the same mistake, and then the right call, still wait for each other.

**Test.** `faults.AGroup.DoesNotWaitFor*`. Two more guard against answering too readily: `StaysInStep*` and `WaitsForASlowMember*`.

**Cost.** A query's header has changed. A stray [can be misread](stray_call_is_misread.md). Well-formed sets that differ are still different groups.

**Attack.** A reviewer who did not write it made strays in one group and was late for another, and mixed them with other groups and with
cycles. That gave [a wrong refusal and waits without end](stray_call_refuses_another_group.md), which are mended. A group of the whole job
[still waits](stray_call_is_misread.md).
