#!/bin/bash
# Another program has used up the slack of a mirror's machine, while the primary's has room. Long puts with an odd end must be
# confirmed all the same, with both copies. CONTROL=1 aligns the rows.
# shellcheck source=tests/support/odd_puts.sh
source "$(dirname "$0")/../support/odd_puts.sh"
in_own_namespaces "$@"
export AFTER_ALLOC="cd /sys/fs/cgroup && echo $((1 << 30)) | tee memory.current >memory/memory.usage_in_bytes && sleep 3"
put_odd_rows 100 "in_control_group $((1 << 30))"
