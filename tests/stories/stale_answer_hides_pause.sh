#!/bin/bash
# A machine is paused just as its launcher has received an answer from etcd, and is expelled. etcd then goes back, and
# keeps its connections. The machine wakes with that answer in hand, and must not read its old copy.
exec "$(dirname "$0")/old_disk_outvotes_running_member.sh" in_answer
