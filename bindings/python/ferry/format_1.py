"""Format 1 has no state. A global array in it is one segment, whose parts each begin with a description in text."""

from __future__ import annotations

import ast
import contextlib

import numpy as np

from .saved import OpenSave, SavedArray, SavedSegment
from .tiling import Tiling

LABEL_BYTES = 4096
LABEL_MARK = b"ferry global array "


def labelled_array(saved: OpenSave) -> SavedArray | None:
    """None if the save holds something else."""
    if saved.state or saved.pointer.contents.segments != 1:
        return None
    segment = SavedSegment(saved, 0, np.dtype(np.uint8), (0,))
    owners = [rank for rank in range(len(segment)) if segment[rank].size > 0]
    for owner in owners:  # One that failed early may have left no label, or half of one.
        label = segment[owner][:LABEL_BYTES].tobytes().rstrip(b"\0")
        if label.startswith(LABEL_MARK):
            with contextlib.suppress(SyntaxError, ValueError):
                shape, descr, tile = ast.literal_eval(label[len(LABEL_MARK):].decode())
                tiling = Tiling(shape, tile, len(owners), padded=True)
                return SavedArray(saved, 0, np.lib.format.descr_to_dtype(descr), tiling, owners, LABEL_BYTES)
    return None
