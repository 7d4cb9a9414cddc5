"""Refuses `a[i] += x`, which would lose other ranks' updates.

Python runs that statement as a read, a sum and an assignment, and shows none of the three that it belongs to the others.
Only the caller's bytecode does: no other statement copies both `a` and `i` on the stack just before a subscript.

Compiled code has no bytecode. But all that it does happens during one instruction of the nearest Python frame, and no
instruction of Python's own both reads an element and assigns to it.
"""

import bisect
import dis
import functools
import sys
import threading

ADVICE = "arithmetic in place would lose other ranks' updates: use a.accumulate(index, values)"


class _Reads(threading.local):
    def __init__(self):
        self.by_place = {}  # An instruction of a frame: the hashes of the elements that were read during it


_reads = _Reads()


def refuse_update_in_place():
    """For __getitem__, before it reads."""
    frame = sys._getframe(1).f_back
    if frame is not None and _instruction(frame)[1]:
        raise TypeError(ADVICE)


def note_read(element):
    """For __getitem__. `element` is anything hashable that names one."""
    frame = sys._getframe(1).f_back
    place = _place(frame)
    if place not in _reads.by_place:
        _forget_finished(frame)
    elements = _reads.by_place.setdefault(place, set())
    if frame is not None and _instruction(frame)[0] == "BINARY_SUBSCR":  # A loop in Python must not pile them up.
        elements.clear()
    elements.add(hash(element))


def refuse_writing_back(element):
    """For __setitem__, before it writes."""
    if hash(element) in _reads.by_place.get(_place(sys._getframe(1).f_back), ()):
        raise TypeError(f"{ADVICE}; or, if no other rank writes this element, read it with a.get(index)")


def _place(frame):
    return frame and (id(frame), id(frame.f_code), frame.f_lasti)


def _forget_finished(frame):
    under_way = {None}
    while frame is not None:
        under_way.add(_place(frame))
        frame = frame.f_back
    _reads.by_place = {place: elements for place, elements in _reads.by_place.items() if place in under_way}


def _instruction(frame):
    """The name of the one that is running, and whether it is the read of an augmented assignment."""
    offsets, instructions = _read(frame.f_code)
    return instructions[bisect.bisect_right(offsets, frame.f_lasti) - 1]


@functools.lru_cache(maxsize=1024)
def _read(code):
    """Where each instruction begins; and its name, and whether it follows such a copy."""
    offsets, instructions, copied = [], [], 0
    for instruction in dis.get_instructions(code):
        offsets.append(instruction.offset)
        instructions.append((instruction.opname, copied >= 2))
        if instruction.opname == "DUP_TOP_TWO":  # Until Python 3.10.
            copied = 2
        else:
            copied = copied + 1 if instruction.opname == "COPY" and instruction.arg > 1 else 0
    return offsets, instructions
