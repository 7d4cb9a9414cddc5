"""Cuts a contraction into tasks, each of which is a product of dense matrices. No data moves here.

Every label is in one of four groups: the batch, which both factors and the result have; the rows, of the left factor;
the columns, of the right; and the inner labels, which are summed over. A box has a range for each label of a group, and
a side of a matrix is some boxes, one after another. So tiles that symmetry has scattered still make one large product.

A plan depends on the tilings and the size of the job, and never on who has failed. So neither do the result's bits.
"""

from __future__ import annotations

import bisect
import itertools
import math
from typing import Any, Iterator, NamedTuple, Sequence

import numpy as np

from .sparsity import Mask, Pattern

BLOCK = 1 << 22  # Elements of the result that a task computes, at most.
PANEL = 1 << 21  # Elements of a factor that it fetches at a time, at most.
EDGE = 768  # Matrices with sides of this length keep the BLAS busy for far longer than it takes to fetch them.
LEAST = 1 << 23  # Multiplications that are worth a task.
PIECE = 1 << 16  # Elements that take longer to copy than a step takes to begin.
MOVE = 32  # Multiplications that take as long as reading one element.
PARTIAL = 4  # An element of a partial sum is put, mirrored, fetched and added, where a factor's is only fetched.
MOST_CELLS = 1 << 28  # In the grid of a factor or the result. Every rank needs a byte for each.
REMEMBERED = 1 << 15  # Tasks of earlier plans that are kept, since each iteration of a method asks for the same.

BATCH, ROWS, COLUMNS, INNER = range(4)
Box = tuple[range, ...]
Side = tuple[Box, ...]
Sides = tuple[Side, ...]  # One for each group.


class Term(NamedTuple):
    """A global or a local array, with a label for each axis."""
    array: Any
    labels: str

    @property
    def tiling(self) -> Any:
        return getattr(self.array, "_tiling", None)

    @property
    def stored(self) -> int:
        """The number of elements that may have to travel."""
        return int(self.tiling.stored()) if self.tiling else 0

    @property
    def identity(self) -> Any:
        """All that a plan depends on, without a reference that would keep the array from being freed."""
        if self.tiling:
            return self.labels, self.tiling.identity, tuple(self.array._owners)
        return self.labels, None if self.array is None else self.array.shape


class Task(NamedTuple):
    sides: Sides  # Without inner boxes, it gives zeros.
    home: int  # The rank that has most of its data, or -1.
    cost: int


remembered: dict[Any, list[Task]] = {}


def extent(side: Side) -> int:
    return sum([math.prod(map(len, box)) for box in side])


class Structure:
    """The groups of labels, and the coarsest cells that are either there or absent in each factor. A label that
    only one of two factors has, and the result lacks, is in no group: it must be summed before there is a plan."""

    def __init__(self, left: Term, right: Term, output: str, lengths: dict[str, int]) -> None:
        self.left, self.right, self.output, self.lengths = left, right, output, lengths
        self.groups = [""] * 4
        for label in dict.fromkeys(left.labels + right.labels):
            if label in output:
                group = COLUMNS if label not in left.labels else BATCH if label in right.labels else ROWS
                self.groups[group] += label
            elif label in lengths and (right.array is None or label in left.labels and label in right.labels):
                self.groups[INNER] += label
        self.sparse = [term for term in (left, right) if term.tiling and term.tiling.present is not None]
        self.starts = {label: [0] * bool(length) for label, length in lengths.items()}
        for term in self.sparse:
            self.refine(term)
        for labels in (left.labels, right.labels, output) if self.sparse else ():
            if math.prod(len(self.starts.get(label, [0])) for label in labels) > MOST_CELLS:
                raise ValueError(f"the operands' absent tiles cut the axes {labels!r} into more than {MOST_CELLS} "
                                 "blocks: use larger tiles")

    def refine(self, term: Term) -> None:
        for label, starts in zip(term.labels, term.tiling.pattern.starts):
            if self.lengths.get(label):
                self.starts[label] = sorted({*self.starts[label], *starts})

    def mask(self, term: Term, *groups: int) -> Mask:
        """Whether the term has each cell, with one axis for each of these groups."""
        labels = "".join(self.groups[group] for group in groups)
        counts = [math.prod(len(self.starts[label]) for label in self.groups[group]) for group in groups]
        if not term.tiling or term.tiling.present is None:
            return np.broadcast_to(True, counts)
        cells = term.tiling.pattern.on(term.array.shape, [self.starts.get(label, [0]) for label in term.labels])
        axis_of = term.labels.index
        return np.reshape(np.einsum(cells, list(map(axis_of, term.labels)), list(map(axis_of, labels))), counts)

    def pattern(self) -> Pattern:
        """Where the result gets any term."""
        left, right = self.mask(self.left, BATCH, ROWS, INNER), self.mask(self.right, BATCH, INNER, COLUMNS)
        cells = np.empty((*left.shape[:2], right.shape[2]), bool)
        for batch in range(len(cells)):
            for these in _alike(left[batch]):
                cells[batch, these] = right[batch, left[batch, these[0]]].any(axis=0)
        labels = "".join(self.groups[:INNER])
        cells = cells.reshape([len(self.starts[label]) for label in labels])
        return Pattern([self.lengths[label] for label in self.output], [self.starts[label] for label in self.output],
                       cells.transpose([labels.index(label) for label in self.output]))

    def products(self, result: Term) -> Iterator[Sides]:
        """Dense products that cover the result's tiles once. Rows that lack the same cells go together, as do such
        columns."""
        if result.tiling and result.tiling.present is not None:
            self.refine(result)
        elif not self.sparse:
            if all((whole := tuple(map(self._cells, self.groups)))[:INNER]):
                yield whole
            return
        batches, rows, columns, inner = map(self._cells, self.groups)
        for batch, left, right, wanted in zip(batches, self.mask(self.left, BATCH, ROWS, INNER),
                                              self.mask(self.right, BATCH, COLUMNS, INNER),
                                              self.mask(result, BATCH, ROWS, COLUMNS)):
            families = _alike(right)
            family_of = {column: number for number, family in enumerate(families) for column in family}
            for these in _alike(left):
                needed = wanted[these]
                for number in sorted({family_of[int(column)] for column in np.flatnonzero(needed.any(axis=0))}):
                    those = families[number]
                    common = tuple(inner[k] for k in np.flatnonzero(left[these[0]] & right[those[0]]))
                    for same in _alike(block := needed[:, those]):
                        if kept := tuple(columns[those[j]] for j in np.flatnonzero(block[same[0]])):
                            yield (batch,), tuple(rows[these[i]] for i in same), kept, common

    def _cells(self, labels: str) -> Side:
        bounds = ([*self.starts[label], self.lengths[label]] for label in labels)
        return tuple(itertools.product(*(itertools.starmap(range, itertools.pairwise(each)) for each in bounds)))


class Plan:
    """The left factor must be the larger. Tasks that differ only in their inner sides give partial sums."""

    def __init__(self, structure: Structure, result: Term, ranks: int) -> None:
        self.groups, self.left, self.right, self.result = structure.groups, structure.left, structure.right, result
        self._ranks = ranks
        key = ranks, self.left.identity, self.right.identity, result.identity
        self.tasks = remembered.get(key) or self._cut(structure, ranks)
        if key not in remembered and len(self.tasks) < REMEMBERED:
            if len(self.tasks) + sum(16 + len(tasks) for tasks in remembered.values()) > REMEMBERED:
                remembered.clear()
            remembered[key] = self.tasks

    def _cut(self, structure: Structure, ranks: int) -> list[Task]:
        # A result travels twice, since it has a mirror.
        weighed = (2 * self.result.stored, self.result), (self.left.stored, self.left), (self.right.stored, self.right)
        self._heaviest = [term for weight, term in sorted(weighed, key=lambda pair: -pair[0]) if weight]
        products = list(structure.products(self.result))
        self._share = max(LEAST, sum(_work(*map(extent, sides)) for sides in products) // ranks)
        return [Task(sides, self._home(self._heaviest, sides), _cost(*map(extent, sides)))
                for product in products for sides in self._divided(product)]

    def steps(self, sides: Sides) -> Iterator[Side]:
        """Cuts a task's inner side into those of panels. A thin product is not worth a copy of the left factor, so
        its panels are single tiles, which can be used where they lie."""
        batch, rows, columns, inner = map(extent, sides)
        is_large = inner > 1 and batch * max(rows, columns) * inner > PANEL
        if is_large or (columns < EDGE and batch * rows * inner > 2 * PIECE and self._spans(self.left, sides, INNER)):
            for half in self._halves(sides, INNER, [self.left, self.right]):
                yield from self.steps(half)
        elif inner:
            yield sides[INNER]

    def _divided(self, sides: Sides) -> Iterator[Sides]:
        """Halves the longest side, which leaves the least to be fetched. The inner side comes last, so that the
        partial sums of an element all have one shape."""
        batch, rows, columns, inner = sizes = list(map(extent, sides))
        # The product goes to the left factor's tiles if that moves less than bringing them together would.
        stays = inner > PARTIAL * columns and batch * rows * inner > 2 * PIECE
        for group in (BATCH, ROWS) if stays else ():
            if (group == BATCH or rows > 2 * columns) and self._spans(self.left, sides, group):
                return self._each_divided(self._halves(sides, group, [self.left]))

        def gain(group: int) -> int:
            at_tiles = any(self._spans(term, sides, group) for term in self._heaviest[:1])
            return (max(sizes) if group == BATCH else sizes[group]) * (sizes[group] > 1) * (1 + at_tiles)

        work = _work(*sizes)
        is_large = batch * rows * columns > BLOCK or batch * max(rows, columns) * min(inner, EDGE) > PANEL
        if is_large or work > max(LEAST, self._share / 4):
            group = max(BATCH, ROWS, COLUMNS, key=gain)
            is_cheap = group == BATCH or sizes[group] >= 2 * min(EDGE, 4 * inner)
            is_needed = work > 1.1 * self._share and PARTIAL * sizes[group] * work >= inner * self._share
            if sizes[group] > 1 and (is_large or is_cheap or is_needed):
                return self._each_divided(self._halves(sides, group, self._heaviest))
        return (task for part in (self._by_holder(sides) if stays else [sides]) for task in self._shortened(part))

    def _each_divided(self, halves: Sequence[Sides]) -> Iterator[Sides]:
        return itertools.chain.from_iterable(map(self._divided, halves))

    def _shortened(self, sides: Sides) -> Iterator[Sides]:
        if extent(sides[INNER]) > 1 and _work(*map(extent, sides)) > 1.1 * self._share:
            for half in self._halves(sides, INNER, [self.left, self.right]):
                yield from self._shortened(half)
        else:
            yield sides

    def _by_holder(self, sides: Sides) -> list[Sides]:
        """A part for each rank of a whole job that would have enough of the left factor to be worth a partial sum."""
        batch, rows, columns, _ = map(extent, sides)
        enough = max(PARTIAL * columns, PIECE // (batch * rows))
        held: dict[int, list[Box]] = {}
        tiling, left = self.left.stored and self.left.tiling.spread_over(self._ranks), [sides]
        while left:
            part = left.pop()
            if extent(part[INNER]) > enough and self._spans(self.left, part, INNER):
                left += self._halves(part, INNER, [self.left])[::-1]
            else:
                holder = tiling.locate(self._middle(self.left, part))[0] if tiling else -1
                held.setdefault(holder, []).extend(part[INNER])
        shares = sorted((tuple(boxes) for boxes in held.values()), key=extent, reverse=True)
        while len(shares) > 1 and extent(shares[-1]) < enough:
            shares[0] += shares.pop()
        return [(*sides[:INNER], share) for share in shares]

    def _home(self, terms: Sequence[Term], sides: Sides) -> int:
        """The owner of the element in the middle, in the first of the terms that has it."""
        for term in terms:
            if term.stored and (holder := term.tiling.locate(self._middle(term, sides))[0]) >= 0:
                return int(term.array._owners[holder])
        return -1

    def _middle(self, term: Term, sides: Sides) -> list[int]:
        middle = {label: span[len(span) // 2] for labels, side in zip(self.groups, sides) if side
                  for label, span in zip(labels, side[len(side) // 2])}
        return [middle.get(label, 0) for label in term.labels]

    def _spans(self, term: Term, sides: Sides, group: int) -> bool:
        """Whether that side lies in more than one tile of the term."""
        side = sides[group]
        return len(side) > 1 or any(_boundary(term, *axis) for box in side for axis in zip(self.groups[group], box))

    def _halves(self, sides: Sides, group: int, terms: Sequence[Term]) -> list[Sides]:
        """Cuts a side between its boxes, or else between the tiles of the first term that has several there."""
        side = sides[group]
        if len(side) > 1:
            halves = side[:len(side) // 2], side[len(side) // 2:]
        else:
            box, = side
            between_tiles = ((axis, cut) for term in terms for axis, label in enumerate(self.groups[group])
                             if (cut := _boundary(term, label, box[axis])))
            anywhere = ((axis, span[len(span) // 2]) for axis, span in enumerate(box) if len(span) > 1)
            axis, cut = next(itertools.chain(between_tiles, anywhere))
            halves = (((*box[:axis], range(box[axis].start, cut), *box[axis + 1:]),),
                      ((*box[:axis], range(cut, box[axis].stop), *box[axis + 1:]),))
        return [(*sides[:group], half, *sides[group + 1:]) for half in halves]


def _boundary(term: Term, label: str, span: range) -> int:
    """The start of a tile that lies inside the span, and nearest to its middle. 0 if there is none."""
    if label not in term.labels or not term.tiling:
        return 0
    starts, middle = term.tiling.starts[term.labels.index(label)], (span.start + span.stop) // 2
    after = bisect.bisect_right(starts, middle)
    inside: list[int] = [cut for cut in starts[after - 1:after + 1] if span.start < cut < span.stop]
    return min(inside, key=lambda cut: abs(cut - middle)) if inside else 0


def _work(batch: int, rows: int, columns: int, inner: int) -> int:
    """In multiplications. With few columns or none to sum over, the time goes on reading or writing."""
    return batch * rows * max(columns * inner, MOVE * inner, MOVE * columns)


def _cost(batch: int, rows: int, columns: int, inner: int) -> int:
    """The same with all that is moved, so that halves cost more than their whole."""
    return LEAST // 4 + batch * (rows * columns * inner + MOVE * ((rows + columns) * inner + 2 * rows * columns))


def _alike(mask: Mask) -> list[list[int]]:
    """The numbers of its rows, with those of equal rows together."""
    families: dict[bytes, list[int]] = {}
    for number, row in enumerate(mask):
        families.setdefault(row.tobytes(), []).append(number)
    return list(families.values())
