"""Lack of memory in a call of several steps.

NoMemory says that nothing was done, so that the program may ask again. Once a step has taken effect, the call can no
longer say that. It goes on in smaller parts, or waits for memory as long as patience.py allows.
"""

import math
import time

from .errors import NoMemory
from .patience import Patience
from .tiling import blocks_of


def outlast(work, region, *, may_cut=True):
    """Calls work(part) for parts that cover `region`, which is a slice for each axis. Where `work` lacks memory, it must
    have done nothing, or be safe to repeat."""
    size, patience = math.prod(side.stop - side.start for side in region), Patience()
    while True:
        try:
            work(region)
            return
        except MemoryError as error:
            if type(error) is MemoryError:  # Unlike ferry's and NumPy's, the interpreter's may come after a write.
                raise
            reason = str(error)  # The exception would keep the copies that were made.
        if may_cut and size > 1:
            break
        _wait(patience, reason)
    for part in blocks_of(region, (size + 1) // 2):
        outlast(work, part)


def whole(shape):
    return tuple(slice(0, length) for length in shape)


def repeated(collective, *arguments):
    """The result of a collective, which every rank enters again while it is refused for lack of memory."""
    patience = Patience()
    while True:
        try:
            return collective(*arguments)
        except NoMemory as refusal:
            _wait(patience, str(refusal))


def _wait(patience, reason):
    patience.bear(reason)
    time.sleep(0.01)
