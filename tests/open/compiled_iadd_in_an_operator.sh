#!/bin/bash
# What stays of K21. Compiled `a[0] += 1` is not refused, and so may lose other ranks' updates, if the compiled code is itself an
# operator or a subscript that Python calls: `counter += 1`, `counter[key]` or `counter[key] = value` on an extension type.
# Cause: statements.py takes the caller for Python's own subscript whenever the nearest frame runs BINARY_SUBSCR, BINARY_OP or
# STORE_SUBSCR. It cannot see on which object. map() makes the calls that Cython would, with no Python frame between them.
# Fix: give the watching subclass to every caller, and tell Python's own `x = a[i]; x += 1; a[i] = x` apart in some other way.
# With the argument `control`, the same code is called as a function, and is refused.
timeout -s KILL 25 /usr/bin/python3 - "$@" <<'END'
import functools, operator, sys
import os
sys.excepthook = lambda *error: (print(error, flush=True), os._exit(2))
try:
    import ferry
    ferry.init()
    a = ferry.zeros(3)
except Exception as error:
    print(error), sys.exit(2)
update = functools.partial(next, map(operator.setitem, [a], [0], map(operator.iadd, map(operator.getitem, [a], [0]), [1])))
class Counter:
    __iadd__ = staticmethod(update)
counter = Counter()
try:
    if sys.argv[1:]:
        update()
    else:
        counter += 1
    silent = a[0] == 1
except TypeError as error:
    silent = False
    if "accumulate" not in str(error):
        print(error), sys.exit(2)
ferry.finalize()
print("DEFECT: a[0] += 1 went ahead as a read and a write" if silent else "it was refused")
sys.exit(int(silent))
END
