#!/bin/bash
# A job with --machines 3..4 begins on three. Before the first entry point, the others wait for rank 0's signal, and name no sender.
# Nobody has died, so the wait lasts until the signal comes. An entry point after a pool still tells of the missing rank.
#
# CONTROL=1: the job has three machines, and lacks none.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os, time, ferry
with ferry.session():
    ferry.catch_up()
    box, me = ferry.alloc(2, "int64"), ferry.rank()
    if me == 0:
        time.sleep(1)
        for rank in range(3):
            box[rank][0].put_signal(7, box[rank][1])
    box[me][1].wait_until("==", 1)
    os.write(1, b"signalled\n")
    list(ferry.tasks(4, admit={}))
    try:
        ferry.admit()
    except ferry.RanksFailed:
        os.write(1, b"told\n")
END
[[ $CONTROL == 1 ]] && range=3 || range=3..4
for m in 0 1 2; do
  timeout -s KILL 100 ferry run --job short --machines "$range" --machine $m --meet-in "$PWD" --interface 127.0.0.1 --survive \
    -- "$python" test.py >>log 2>&1 </dev/null &
done
wait
(($(grep -c ^signalled log) == 3)) || fail "a rank that never started has ended a wait"
(($(grep -c ^told log) == 3 - 3 * CONTROL)) || fail "the entry point has not told of the missing rank"
