"""Whether the ranks have made the same call."""

import zlib

import numpy as np

from . import job
from .late_warnings import after_the_work
from .packing import used_bytes
from .survival import collective


@after_the_work
def require_agreement(*description, votes=()):
    """Collective. Ranks with different ideas of one call would each do a share of it, and none would see an error.
    Returns the highest of each of the `votes`, which travel along."""
    mine = zlib.crc32(repr(description).encode())
    highest, negated_lowest, *votes = collective(job.allreduce, np.array([mine, -mine, *votes]), "max").tolist()
    if highest != -negated_lowest:
        raise ValueError("the ranks made different calls, or passed different shapes, types, tiles or values")
    return votes


def fingerprint(values):
    """Stands for an array in a description. Records and long doubles have padding, which may differ."""
    if values.dtype.kind == "V" and (values.dtype.hasobject or not values.itemsize):
        return values.dtype, values.shape
    stored, used = np.ascontiguousarray(values).reshape(-1).view(np.uint8), used_bytes(values.dtype)
    if used.all():
        return values.dtype, values.shape, zlib.crc32(stored)
    elements, step, checksum = stored.reshape(-1, values.itemsize), 1 + 2**16 // values.itemsize, 0
    for start in range(0, len(elements), step):  # A copy of the whole might not fit, on this rank alone.
        checksum = zlib.crc32(elements[start:start + step] * used, checksum)
    return values.dtype, values.shape, checksum


@after_the_work
def agree(condition: bool) -> bool:
    """Collective. Whether the condition holds on every survivor, so that all of them take the same branch."""
    with job.reading_arguments(mistakes=job.MISTAKES):
        holds = bool(condition)
    return bool(collective(job.allreduce, int(holds), "min"))
