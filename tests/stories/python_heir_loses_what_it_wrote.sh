#!/bin/bash
# A Python heir copies an array to a file that it has open, prints it, and leaves ferry.session() or makes a collective.
# Python's buffers must be flushed, and the program must not go on. With CONTROL=1 the heir flushes by hand.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >steps.py <<'END'
import contextlib, gc, io, os, signal, threading
import ferry

class Draft(io.StringIO):
    def close(self):
        os.write(1, b"it went on to publish a draft\n")

draft, unread = Draft(), open(os.pipe()[1], "wb")
threading.Thread(target=unread.write, args=[bytes(1 << 20)], daemon=True).start()
gc.freeze()

with open("results", "a") as results, ferry.session():
    if state := ferry.catch_up():
        values = state["sums"][...]
        os.write(2, b"an heir has read\n")
        for file in results, None:
            print("rescued", values, file=file, flush=os.environ["CONTROL"] == "1")
        if ferry.rank() == 1:
            with contextlib.suppress(Exception):
                ferry.allreduce(1)
            print("it went on")
    else:
        sums = ferry.zeros(4) + 42
        ferry.admit(sums=sums)
        ferry.barrier()
        os.kill(os.getpid(), signal.SIGKILL)
print("it went on")
END
env -u PYTHONUNBUFFERED timeout -s INT -k 5 50 ferry run --nodes 2 --survive -- "$python" steps.py &>log </dev/null
grep -q "an heir has read" log || broken "there was no heir"
! grep -q 'it went on\|Traceback' log || fail "an heir did not end quietly"
heirs=$(grep -c "an heir has read" log)
(($(grep -c 'rescued .42' results) == heirs)) || fail "what the heirs wrote to their file is lost"
(($(grep -c 'rescued .42' log) == heirs)) || fail "what the heirs printed is lost"
