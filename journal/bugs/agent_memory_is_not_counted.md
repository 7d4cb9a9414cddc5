# Open: agent memory is not counted

**How it showed.** K38's rest. With FERRY_MEMORY=4MiB, eight ranks write to a node whose mirror is paused, and its agent takes several times
that much of private memory. Where a machine or control group has no more, the kernel kills, and the agent is a likely victim.

**Cause.** logs, receive buffers, checksums and lent pages are not charged to FERRY_MEMORY.

**Fix.** None yet. The script says what is known.

**Test.** [`open.agent_memory_is_not_counted`](../../tests/open/agent_memory_is_not_counted.sh), which is expected to fail.
