# Open: group waits for refused member

**How it showed.** K30. One member of a group passes a malformed set, or the handle of a freed segment. It alone is refused, and goes on.
The other member waits in that call without limit or message; for good, if the first now waits for anything from it.

**Cause.** ferry_alloc_group and find_together (lib/api/segments.cpp) return without telling the agent.

**Fix.** None yet. The script says what is known.

**Test.** [`open.group_waits_for_refused_member`](../../tests/open/group_waits_for_refused_member.sh), which is expected to fail.
