"""Refuses `a[i] += x`, which would lose other ranks' updates.

Python runs that statement as a read, a sum and an assignment, and shows none of the three that it belongs to the others.
Only the caller's bytecode does: no other statement copies both `a` and `i` on the stack just before a subscript.

Compiled code has no bytecode. So it is given elements that notice a sum in place, and may not assign that sum to the
element that it came from. It may itself be a subscript, as counter[key] is, and then runs under the same instructions
as Python's own a[i]. But Python's own assignment neither reads nor adds, and its own read never assigns.
"""

import bisect
import collections
import dis
import functools
import operator
import sys
import threading

import numpy as np

ADVICE = "arithmetic in place would lose other ranks' updates: use a.accumulate(index, values)"
READ, ASSIGN = "BINARY_SUBSCR", "STORE_SUBSCR"


class _SinceTheLastAssignment(threading.local):
    def __init__(self):
        self.update = None  # The element that was last the left side of a sum in place, that sum, and its instruction.
        self.unwatched = {}  # The instruction that read each truth value or time. NumPy makes no subclass of those.
        self.plain = collections.deque(maxlen=4096)  # The latest elements that seemed to be read by Python's own a[i].


_seen = _SinceTheLastAssignment()


def refuse_update_in_place():
    """For __getitem__, before it reads."""
    if _instruction(sys._getframe(1).f_back)[1]:
        raise TypeError(ADVICE)


def is_update_in_place():
    """For a __getitem__ whose statement may assign what it gives."""
    return _instruction(sys._getframe(1).f_back)[1]


def watched(value, element):
    """What __getitem__ gives for a scalar. `element` is anything hashable that names it."""
    frame = sys._getframe(1).f_back
    if (instruction := _instruction(frame)[0]) == READ:
        _seen.plain.append((element, frame.f_code, frame.f_lasti))
        return value
    if isinstance(value, (np.bool_, np.datetime64, np.timedelta64)):
        _seen.unwatched[hash(element)] = instruction
        return value
    value = _watching(type(value))(value)
    value._element = element
    return value


def refuse_writing_back(values, element):
    """For __setitem__, before it writes."""
    update, unwatched, plain = _seen.update, _seen.unwatched, _seen.plain
    _seen.__init__()
    frame = sys._getframe(1).f_back
    instruction = _instruction(frame)[0]
    if update is not None and update[0] == element and update[1] is values:
        is_refused = instruction != ASSIGN or update[2] == ASSIGN
    elif not isinstance(values, np.generic):
        is_refused = False
    elif hash(element) in unwatched:
        is_refused = instruction != ASSIGN or unwatched[hash(element)] == ASSIGN
    else:
        is_refused = instruction == READ and (element, frame.f_code, frame.f_lasti) in plain
    if is_refused:
        raise TypeError(f"{ADVICE}; or, if no other rank writes this element, read it with a.get(index)")


def refuse_compiled_swap():
    """For a __setitem__ of one row to another. NumPy's shuffle() swaps the rows of whatever is no ndarray as if they
    were copies."""
    if _instruction(sys._getframe(1).f_back)[0] != ASSIGN:
        raise TypeError("a remote row is a view, so a swap or a shuffle would lose rows: work on its get()")


@functools.lru_cache(maxsize=None)
def _watching(kind):
    """A subclass of that scalar type. What is computed from it is plain."""
    def noting(operation):
        def in_place(self, other):
            result = operation(self, other)
            _seen.update = self._element, result, _instruction(sys._getframe().f_back)[0]
            return result
        return in_place

    names = "add sub mul truediv floordiv mod pow lshift rshift and or xor".split()
    methods = {f"__i{name}__": noting(getattr(operator, f"__{name}__")) for name in names}
    return type(kind.__name__, (kind,), {"_element": None, **methods})


def is_comparing(frame):
    return _instruction(frame)[0] in ("COMPARE_OP", "CONTAINS_OP")


def _instruction(frame):
    """The name of the one that is running, and whether it is the read of an augmented assignment."""
    if frame is None:
        return None, False
    offsets, instructions = _read(frame.f_code)
    return instructions[bisect.bisect_right(offsets, frame.f_lasti) - 1]


@functools.lru_cache(maxsize=1024)
def _read(code):
    """Where each instruction begins; and its name, and whether it follows such a copy."""
    offsets, instructions, copied = [], [], 0
    for instruction in dis.get_instructions(code):
        offsets.append(instruction.offset)
        is_read = (instruction.opname, instruction.argrepr) == ("BINARY_OP", "[]")  # From Python 3.14.
        instructions.append((READ if is_read else instruction.opname, copied >= 2))
        if instruction.opname == "DUP_TOP_TWO":  # Until Python 3.10.
            copied = 2
        else:
            copied = copied + 1 if instruction.opname == "COPY" and instruction.arg > 1 else 0
    return offsets, instructions
