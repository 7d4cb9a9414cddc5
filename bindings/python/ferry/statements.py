"""Tells the read of `a[i] += x` from any other.

Python runs that statement as a read, a sum and an assignment, and shows none of the three that it belongs to the others.
Only the caller's bytecode does: no other statement copies both `a` and `i` on the stack just before a subscript.
"""

import bisect
import dis
import functools
import sys


def caller_updates_in_place():
    """Whether the method that asks was called by an augmented assignment."""
    frame = sys._getframe(1).f_back
    if frame is None:
        return False
    offsets, updates = _read(frame.f_code)
    return updates[bisect.bisect_right(offsets, frame.f_lasti) - 1]


@functools.lru_cache(maxsize=1024)
def _read(code):
    """Where each instruction begins, and whether it follows such a copy."""
    offsets, updates, copied = [], [], 0
    for instruction in dis.get_instructions(code):
        offsets.append(instruction.offset)
        updates.append(copied >= 2)
        if instruction.opname == "DUP_TOP_TWO":  # Until Python 3.10.
            copied = 2
        else:
            copied = copied + 1 if instruction.opname == "COPY" and instruction.arg > 1 else 0
    return offsets, updates
