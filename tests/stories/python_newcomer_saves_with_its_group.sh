#!/bin/bash
# A newcomer does not know who was away when its group made a segment, and the other member does. They must still be
# able to save it together.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import contextlib, os, time, ferry
with ferry.session():
    me = ferry.rank()
    group = [0, 1] if me < 2 else [2]
    state = ferry.catch_up()
    if state is None:
        ferry.admit(**(state := {"uneven": ferry.alloc(me, group=group)}))
        if me == 1:
            os.kill(os.getpid(), 9)
        with contextlib.suppress(ferry.RanksFailed):
            ferry.admit(**state)
    while ferry.is_newcomer() or ferry.failed_ranks():
        time.sleep(0.01)
        ferry.admit(**state)
    if me < 2:
        for save in lambda: ferry.save("items", **state), lambda: state["uneven"].save("bytes"):
            with contextlib.suppress(ferry.NotSaved):
                save()
            save()
        os.write(1, b"saved\n")
END
timeout -s KILL 90 ferry run --nodes 3 --survive -- "$python" test.py >log 2>&1 </dev/null
[[ $(grep -c '^saved' log) == 2 ]] || fail "the group could not save"
