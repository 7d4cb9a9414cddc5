"""Arrays in place, which must never come to show another segment's memory.

Nothing can take an ndarray's pointer back. So such arrays lie in a window: a second mapping of the part's pages, which
lives as long as they do. When the segment goes, a copy of the part takes the place of those pages.
"""

import ctypes
import mmap
import os
import weakref

import numpy as np

from ._c import Handle, lib
from .errors import NoMemory, with_message
from .read_only import read_only

MAP_NORESERVE = 0x4000

_windows: weakref.WeakValueDictionary = weakref.WeakValueDictionary()  # By segment's id and rank.


class _Pages(mmap.mmap):
    def __new__(cls, nbytes):
        pages = super().__new__(cls, -1, nbytes, mmap.MAP_SHARED | MAP_NORESERVE)
        pages.start = ctypes.addressof(ctypes.c_char.from_buffer(pages))
        pages.arrays = weakref.WeakValueDictionary()
        return pages

    def show(self, source):
        """From now on these addresses have the shared pages that are at `source`."""
        if error := lib.ferry_map_again(source, self.start, len(self)):
            raise NoMemory(f"cannot map a part a second time: {os.strerror(error)}")
        self.source = source


def array_in_place(address, pointer, shape, dtype, strides):
    """`pointer` is the library's, for that address."""
    key = address.segment.id, address.rank
    if (window := _windows.get(key)) is None:
        part, nbytes = pointer - address.offset, ctypes.c_size_t()
        lib.ferry_segment_size(address.segment, address.rank, nbytes)
        window = _Pages(part % mmap.PAGESIZE + nbytes.value)
        window.show(part - part % mmap.PAGESIZE)
        window = _windows.setdefault(key, window)
    array = np.ndarray(shape, dtype, window, pointer - window.source, strides)
    window.arrays[id(array)] = array
    return array


def renew():
    """A window has the protection that the library's mapping had, and a newcomer's is read-only on its way in."""
    for window in list(_windows.values()):
        window.show(window.source)


def pointer_for(address, array):
    """Where the array is, for a transfer to or from that address. The library must see if the two overlap."""
    pointer, window = array.ctypes.data, _windows.get((address.segment.id, address.rank))
    if window is not None and 0 <= pointer - window.start < len(window):
        return pointer - window.start + window.source
    return pointer


def _keeping_arrays(call):
    """For ferry_free, and for ferry_finalize, which names no segment. Either may be refused."""
    def freeing(*segment):
        copies = []
        for key, window in list(_windows.items()):
            if not segment or key[0] == segment[0].id:
                copies.append((key, window, copy := _Pages(len(window))))
                ctypes.memmove(copy.start, window.start, len(window))
        try:
            return with_message(call(*segment))
        finally:
            for key, window, copy in copies:
                if _is_gone(*key):
                    del _windows[key]
                    window.show(copy.start)
                    for array in list(window.arrays.values()):
                        read_only(array)
    return freeing


def _is_gone(segment_id, rank):
    return lib.ferry_segment_size(Handle(segment_id), rank, ctypes.c_size_t()) != 0


lib.ferry_free, lib.ferry_finalize = map(_keeping_arrays, (lib.ferry_free, lib.ferry_finalize))
