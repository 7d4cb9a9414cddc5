"""Warns a program that writes to global arrays outside pools, and has heard nothing of a death.

Nobody knows whether the dead rank would have written too, so no call that carries on may raise. All of this is one
rank's own, and chooses no collective. journal/bugs/array_call_hides_a_death_from_barrier.md has the reasoning.
"""

import logging
from typing import Callable

from ._c import lib, open_pools
from .errors import held

has_written = False  # Since the last barrier, or round of the package's own.
is_death_untold = False  # One has been passed over since the last warning, barrier or failed_ranks().


def note_write() -> None:
    global has_written
    has_written = has_written or (not open_pools and held.warnings is None)


def end_round(absentees: Callable[[], list[int]]) -> None:
    global has_written, is_death_untold
    is_in_doubt, has_written = has_written and is_death_untold, False
    if is_in_doubt and (absent := absentees()):
        is_death_untold = False
        logging.getLogger("ferry").warning(
            "ferry: rank %d has written to a global array outside a pool, and ranks %s have failed. If they had a "
            "share of that work, the array lacks it. Use ferry.tasks(), or ferry.barrier(), which raises RanksFailed",
            lib.ferry_rank(), absent)
