#!/bin/bash
# The zone with most of the machines loses power, and the job's own etcd is slow to elect a leader. The survivors take
# over that zone's memory without its answers.
exec "$(dirname "$0")/largest_zone_takes_leader_of_etcd.sh" own
