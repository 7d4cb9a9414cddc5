# A colon in the name of a control group hid its memory limit

**How it showed.** The tester who attacked [the fork handlers](fork_waits_for_buffers.md) found it. In a group that was named as containerd names them, an allocation
beyond the limit was not refused, and the kernel killed the agent.

**Cause.** The group's path was taken to begin at the line's last colon. That used to fail at the start, and went unnoticed once the parsing had been rewritten.

**Fix.** It begins at the second colon.

**Test.** `InAControlGroup.WithColonsInItsNameTheLimitIsSeen`.

**Cost.** None.
