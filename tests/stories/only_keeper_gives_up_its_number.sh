#!/bin/bash
# The node of the machine that alone has a full job's log dies. It hands the log on, and a new machine gets its number.
FERRY_KEEPERS=one exec "$(dirname "$0")/keeper_gives_up_its_number.sh"
