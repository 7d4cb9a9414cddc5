#!/bin/bash
# In Python, one rank after another dies before its share of work, and a call that carries on through failures is the first to meet
# that. The next call that tells of failures must raise RanksFailed on every survivor, and the one after it must not.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python "numpy, h5py"
cat >test.py <<'END'
import contextlib, os, signal, threading, time
import ferry

def is_told(call):
    try:
        call()
    except ferry.RanksFailed:
        return True
    return False

def die_inside_a_save():
    while not os.path.exists("ours"):  # The folder is made after the save's first round.
        time.sleep(0.0002)
    os.kill(os.getpid(), signal.SIGKILL)

with ferry.session(carry_on=True):
    me, a, b = ferry.rank(), ferry.zeros((12, 12)), ferry.zeros(12)
    group = [0, 1, 2]
    ours = ferry.alloc(2**22, group=group) if me in group else None
    export = lambda: ferry.to_hdf5(a, "a.h5", "a")
    stories = [
        (lambda: a.fill(0), ferry.barrier),
        (a.sum, lambda: ferry.allreduce(1.0)),
        (lambda: ferry.agree(True), lambda: ferry.broadcast(1)),
        (lambda: ferry.einsum("ij,jk->ik", a, a), lambda: ferry.allgather(1)),
        (lambda: list(ferry.tasks(5, [b])), ferry.barrier),
        (lambda: ferry.load("nothing", missing_ok=True), export),
        (lambda: None, lambda: ferry.to_hdf5(a, "b.h5", "a")),
    ]
    for number, (passes_over, tells) in enumerate(stories):
        if me == ferry.size() - 1 - number:
            os.kill(os.getpid(), signal.SIGKILL)
        passes_over()
        if number < len(stories) - 1:
            a.fill(1)  # Further calls that carry on use nothing up.
        assert is_told(tells), number
        assert not is_told(tells), number
        assert not is_told(ferry.barrier), number

    with contextlib.suppress(ferry.NotSaved):  # It is refused once, for the deaths so far.
        ferry.save("earlier", ours=ours)
    if me == 2:
        threading.Thread(target=die_inside_a_save).start()
    try:
        ferry.save("ours", ours=ours)
        is_passed_over = True
    except ferry.NotSaved:
        is_passed_over = False
    while me == 2:
        time.sleep(1)
    assert is_told(lambda: ferry.barrier(group=group)) == is_passed_over
    assert not is_told(lambda: ferry.barrier(group=group))
    assert is_told(ferry.barrier)
    os.write(1, b"told of each\n")
END
timeout -k 5 200 ferry run --nodes 2 --ranks-per-node 5 --survive -- "$python" test.py &>log </dev/null
(($(grep -c '^told of each' log) == 2)) || fail "not every survivor was told once of each death"
