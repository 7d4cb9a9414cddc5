#!/bin/bash
# One of two machines has far less room for queues than the other. A rank puts long rows with an odd end into the larger one's
# memory. The smaller one keeps its mirror of that, so each fence ends well. CONTROL=1 aligns the rows.
# shellcheck source=tests/support/odd_puts.sh
source "$(dirname "$0")/../support/odd_puts.sh"
in_own_namespaces "$@"
put_odd_rows 100 'export FERRY_MEMORY=64MiB'
