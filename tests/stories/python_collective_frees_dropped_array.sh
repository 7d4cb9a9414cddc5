#!/bin/bash
# An array that no rank refers to takes the room that new mirrors need after a crash. So every kind of collective must free it, though the
# ranks drop it at different times, and none may while a rank still has it.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import ctypes, os, signal
import ferry

def is_there(handle):
    return ferry._c.lib.ferry_segment_size(handle, 0, ctypes.c_size_t()) == 0

def pool():
    for _ in ferry.tasks(3):
        assert is_there(handle) == is_kept, "it is not freed before the pool"

def block():
    with a.local_tiles():
        pass

def die_while_freeing(*arguments, free=ferry._c.lib.ferry_free_unused):
    return os.kill(os.getpid(), signal.SIGKILL) if ferry.rank() == 2 else free(*arguments)

with ferry.session():
    if ferry.catch_up() is not None:
        os._exit(0)
    a, s = ferry.zeros(4), ferry.alloc(1)
    for number, call in enumerate([
            ferry.barrier, lambda: ferry.allreduce(1), lambda: ferry.broadcast(1), lambda: ferry.allgather(1), pool, block,
            a.sum, lambda: a.fill(1), lambda: ferry.agree(True), lambda: (a.seal(), a.unseal()), lambda: (s.seal(), s.unseal()),
            lambda: ferry.alloc(1), lambda: ferry.save("save", a=a), lambda: a.save("alone"), ferry.admit]):
        dropped = ferry.zeros(2**20)
        handle = dropped._segment._handle
        for is_kept in True, False:
            if not is_kept or ferry.rank() != 1:
                dropped = None
            call()
            assert is_there(handle) == is_kept, number

    ferry.zeros(5 << 20)
    ferry.alloc(2 << 20).free()  # Both would not fit.

    ferry.zeros(4)
    ferry._c.lib.ferry_free_unused = die_while_freeing
    try:
        total, failed = ferry.allreduce(1), ferry.failed_ranks()
    except ferry.RanksFailed as failure:
        total, failed = failure.result, ferry.failed_ranks()
    assert (total, failed) == (2, [2]), "a sum must lack just the ranks that have failed"
    os.write(1, b"right\n")
END
FERRY_INPUTS=none FERRY_MEMORY=64MiB timeout -k 5 100 ferry run --ranks-per-node 3 --survive -- "$python" test.py &>log </dev/null
(($(grep -c '^right' log) == 2)) || fail "a dropped array has kept its room"
