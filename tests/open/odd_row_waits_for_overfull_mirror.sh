#!/bin/bash
# Another program has used up the slack of a mirror's machine, while the primary's has room. A long put with an odd end then waits
# until there is room, and the event log grows all that time. CONTROL=1 aligns the rows.
# Cause: the primary alone decides to gather the row. The mirror cannot, and declines again and again.
# Fix: let the primary hear of that, and end the stretch. See journal/bugs/odd_rows_outgrow_quota.md.
# shellcheck source=tests/support/odd_puts.sh
source "$(dirname "$0")/../support/odd_puts.sh"
in_own_namespaces "$@"
export AFTER_ALLOC="cd /sys/fs/cgroup && echo $((1 << 30)) | tee memory.current >memory/memory.usage_in_bytes && sleep 3"
put_odd_rows 20 "in_control_group $((1 << 30))"
