#!/bin/bash
# Most of the machines lose power, and only one of three members of --etcd keeps running. The others may have lost what
# those machines wrote, so the survivors wait.
exec "$(dirname "$0")/largest_zone_takes_leader_of_etcd.sh" restarted
