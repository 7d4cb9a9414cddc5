"""Moves data between the tiles of an array and a panel: a stack of matrices, with one axis for each of three sides."""

from __future__ import annotations

import bisect
import collections
import ctypes
import itertools
import math
from typing import Any, Callable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from . import job, reading, survival
from ._c import lib
from .attempts import Attempts
from .contraction_plan import Box, Side, Term, extent
from .errors import OK
from .subscripts import STRETCHED

Array = NDArray[Any]
Empty = Callable[[Sequence[int], np.dtype[Any]], Array]
SPARSEST = 8  # An access spans at most so many times its elements, since memory that has moved is fetched whole.


class Panels:
    """Those of one term. `groups` has the labels of each of the three sides."""

    def __init__(self, term: Term, groups: Sequence[str], dtype: np.dtype[Any]) -> None:
        self._term, self._groups, self._dtype = term, groups, dtype
        self._labels = "".join(groups)
        self._own = "".join(dict.fromkeys(term.labels.replace(STRETCHED, "")))
        self._order = [self._labels.index(label) for label in self._own]
        self._is_plain = self._own == term.labels
        last = self._own[-1:]
        # The BLAS takes a matrix either way round, so the side with the tiles' last axis is the contiguous one.
        self.is_turned = bool(last) and last in groups[1]
        self._has_long_rows = groups[1 if self.is_turned else 2].endswith(last) or not groups[1] + groups[2]
        self._is_a_stack = term.labels in (self._labels, groups[0] + groups[2] + groups[1])

    def empty(self, sides: Sequence[Side], empty: Empty) -> Array:
        batch, first, second = map(extent, sides)
        if self.is_turned:
            return empty((batch, second, first), self._dtype).swapaxes(1, 2)
        return empty((batch, first, second), self._dtype)

    def in_place(self, sides: Sequence[Side], accesses: Accesses) -> Array | None:
        """The panel without a transfer, if it lies in a local array, or in one tile on this node."""
        array = self._term.array
        if not self._is_a_stack or array.dtype != self._dtype or any(len(side) > 1 for side in sides):
            return None
        spans = [span for side in sides for span in side[0]]
        box = tuple(spans[axis] for axis in self._order)
        (piece, _), *others = itertools.islice(self._pieces(box), 2)
        if others or piece is None or (self._term.tiling and (piece := accesses.begin(piece)) is None):
            return None
        panel: Array = piece.transpose([self._own.index(x) for x in self._labels]).reshape(list(map(extent, sides)))
        # It must lie as a fetched one would. With gaps between its rows, the BLAS may add in another order.
        return panel if (panel.swapaxes(1, 2) if self.is_turned else panel).flags.c_contiguous else None

    def start(self, sides: Sequence[Side], panel: Array) -> Callable[[], Array]:
        """Begins to fill the panel, and returns the function that waits for it."""
        under_way: collections.deque[tuple[Any, Array, Array]] = collections.deque()

        def wait(left: int = 0) -> Array:
            while len(under_way) > left:
                request, landing, part = under_way.popleft()
                survival.finished(request)
                if landing is not part:
                    part[...] = landing
            return panel

        for piece, part in self._parts(sides, panel):
            if piece is None or not self._term.tiling:
                part[...] = 0 if piece is None else piece
                continue
            is_direct = self._has_long_rows and piece.dtype == part.dtype
            landing = part if is_direct else np.empty(piece.shape, piece.dtype)
            under_way.append((survival.started(piece._get_into, landing), landing, part))
            wait(reading.WINDOW)
        return wait

    def store(self, sides: Sequence[Side], panel: Array) -> None:
        """The tiles must be there."""
        for piece, part in self._parts(sides, panel):
            survival.finished(survival.started(piece.put, part))

    def _parts(self, sides: Sequence[Side], panel: Array) -> Iterator[tuple[Any, Array]]:
        """Pairs of views of the same elements, in the array and in the panel. The first is None for an absent tile."""
        for (batch, i), (first, j), (second, k) in itertools.product(*map(_placed, sides)):
            spans = batch + first + second
            part = panel[i, j, k].reshape(list(map(len, spans))).transpose(self._order)  # Cutting axes never copies.
            for piece, index in self._pieces(tuple([spans[axis] for axis in self._order])):
                yield piece, part[(*index, ...)]

    def _pieces(self, box: Box) -> Iterator[tuple[Any, Sequence[slice]]]:
        """A view for each tile that a box of the term's own labels meets, with its index in the box."""
        array, labels = self._term
        if not self._term.tiling:
            if not self._is_plain:
                array = array[(*(0 if label == STRETCHED else slice(None) for label in labels), ...)]
                axes = list(map(self._own.index, labels.replace(STRETCHED, "")))
                array = np.asarray(np.einsum(array, axes, list(range(len(box)))))
            yield array[(*(slice(span.start, span.stop) for span in box), ...)], ()
        elif self._is_plain:
            for holder, offset, strides, index in array._tiling.pieces(box):
                shape = [side.stop - side.start for side in index]
                yield array._view(holder, offset, shape, strides) if holder >= 0 else None, index
        else:
            yield from self._diagonal_pieces(box)

    def _diagonal_pieces(self, box: Box) -> Iterator[tuple[Any, Sequence[slice]]]:
        """A label that several axes have is cut where any of them is, and its stride is the sum of theirs."""
        array, labels = self._term

        def cut(label: str, span: range) -> Iterator[range]:
            bounds = {span.start, span.stop}
            for starts in (starts for starts, its in zip(array._tiling.starts, labels) if its == label):
                bounds.update(starts[bisect.bisect(starts, span.start):bisect.bisect(starts, span.stop)])
            return itertools.starmap(range, itertools.pairwise(sorted(bounds)))

        for spans in itertools.product(*map(cut, self._own, box)):
            by_label = dict(zip(self._own, spans))
            (holder, offset, strides, _), = array._tiling.pieces([by_label.get(label, range(1)) for label in labels])
            strides = [sum(stride for stride, its in zip(strides, labels) if its == label) for label in self._own]
            yield (array._view(holder, offset, list(map(len, spans)), strides) if holder >= 0 else None,
                   [slice(span.start - whole.start, span.stop - whole.start) for span, whole in zip(spans, box)])


def _placed(side: Side) -> Iterator[tuple[Box, slice]]:
    start = 0
    for box in side:
        yield box, slice(start, start := start + math.prod(map(len, box)))


class Accesses:
    """Read accesses that end together."""

    def __init__(self) -> None:
        self._open: list[tuple[ctypes.c_void_p, Attempts]] = []

    def begin(self, view: Any) -> Array | None:
        """An array over a view's own memory. If that is refused, a get will wait or say why."""
        itemsize = view.dtype.itemsize
        span = itemsize + sum((length - 1) * stride for length, stride in zip(view.shape, view.strides))
        if span > SPARSEST * view.size * itemsize or job.node_of(view.rank) != job.node_of(job.rank()):
            return None
        pointer = ctypes.c_void_p()
        self._open.append((pointer, Attempts(lib.ferry_access_end, pointer)))
        if lib.ferry_access_begin(view._address, span, 0, pointer) != OK:
            return None
        memory = (ctypes.c_char * span).from_address(pointer.value or 0)
        return np.ndarray(view.shape, view.dtype, memoryview(memory).toreadonly(), strides=view.strides)

    def end(self) -> None:
        """If it is interrupted, the next call does the rest."""
        for pointer, ending in self._open:
            if pointer:
                ending.repeat_while(None)
        self._open.clear()
