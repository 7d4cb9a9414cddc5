# A colon in the name of a control group hid its memory limit

**How it showed.** The tester who attacked [the fork handlers](fork_waits_for_buffers.md) found it. In a group that was named as containerd names them, an allocation
beyond the limit was not refused, and the kernel killed the agent.

**Cause.** The group's path was taken to begin at the line's last colon. That used to fail at the start, and went unnoticed once the parsing had been rewritten.

**Fix.** It begins at the second colon.

**Test.** `ControlGroupFiles.AreFoundWithColonsInTheirName`.

**Cost.** None.

**Attack.** A tester who did not write it reran the script in a real control group, and tried twelve faked layouts of both versions, with colons
in the group's name, in an ancestor's, at the end, and around the word `memory`. The limit was seen in all. It is not seen if version 1 mounts
`memory` together with another controller, which the old code did not look for either. The test fails without the fix, and passed six times on
two cores. Builds with sanitizers leave it out.
