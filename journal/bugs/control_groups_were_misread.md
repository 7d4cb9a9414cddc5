# The limits of control groups were missed, or their cached files counted as used

**How it showed.** In made-up groups. With `cpu,memory` mounted together, no limit was seen. With 3.8 GiB of clean cached files in a group of 4 GiB, 512 MiB were refused.

**Cause.** The controller had to stand alone in its line, and be mounted at the usual place. Only `inactive_file` counted as free, which in version 1 leaves out the group's children.

**Fix.** `memory/pages/control_groups.h` finds the mount in `mountinfo`, also where a container sees only a part of the tree. Active files count as free too, and version 1 uses the
totals. The launcher finds `pids.max` the same way.

**Test.** `ControlGroupFiles.*`, in `limits`. No real group was tried.
