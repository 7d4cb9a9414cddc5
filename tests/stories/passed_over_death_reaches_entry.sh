#!/bin/bash
# In Python, a call carries on through rank 1's death, in such a way that only some ranks hear of it there. The next ferry.admit() must
# raise RanksFailed on every rank, newcomers included, and the one after it must not. The ways are:
#   group_save   it dies inside a save of its group
#   left_pool    it dies in a pool that another rank has left early
#   before_pool  it dies between ferry.admit() and ferry.tasks(), and its newcomer joins that pool
#   open_pool    it dies before ferry.agree(), and a pool with admit= comes next
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os, signal, sys, threading, time
import ferry

def wait_for(condition):
    while not condition():
        time.sleep(0.0002)

def is_told():
    try:
        ferry.admit(**state)
    except ferry.RanksFailed:
        return True
    return False

with ferry.session(carry_on=True):
    way, me = sys.argv[1], ferry.rank()
    is_doomed = me == 1 and not ferry.is_newcomer()
    state = ferry.catch_up() or {"mine": ferry.alloc(2**22 if way == "group_save" else 1, group=[me & 2, me | 1])}
    is_told()
    os.makedirs(f"{way}/{me}", exist_ok=True)
    wait_for(lambda: len(os.listdir(way)) == 4)
    if way == "group_save":
        if is_doomed:  # The folder is made after the save's first round.
            threading.Thread(target=lambda: (wait_for(lambda: os.path.exists("save0")), os._exit(0))).start()
        try:
            ferry.save(f"save{me & 2}", **state)
        except ferry.NotSaved:
            pass
        wait_for(lambda: not is_doomed)
    elif way == "left_pool":
        pool = ferry.tasks(40)
        if is_doomed:
            os._exit(0)
        wait_for(lambda: me == 2 or os.path.exists("left"))
        for task in pool:
            if me == 2:
                os.mkdir("left")
                break
    elif way == "before_pool":
        if is_doomed:
            os.kill(os.getpid(), signal.SIGKILL)
        pool = ferry.tasks(4)
        if me == 1:
            os.mkdir("back")
        wait_for(lambda: os.path.exists("back"))
        list(pool)
    else:
        if is_doomed:
            os._exit(0)
        ferry.agree(True)
        list(ferry.tasks(4, admit=state))
    os.write(1, f"told: {is_told()} {is_told()}\n".encode())
END
for way in group_save:3 left_pool:3 before_pool:4 open_pool:3; do
  timeout -k 5 60 ferry run --nodes 4 --survive -- "$python" test.py "${way%:*}" >"log.$way" 2>&1 </dev/null
  (($(grep -c '^told: True False' "log.$way") == ${way#*:})) || wrong+=" ${way%:*}"
done
[[ -z $wrong ]] || fail "not every rank was told once after:$wrong"
