"""Runs the tasks of a contraction. Each only reads the factors and puts what it has computed, so it can be repeated."""

from __future__ import annotations

import collections
import contextlib
import math
from typing import Any, Callable, Sequence

import numpy as np

from . import contraction_plan, scratch, sharing, shortage, stealing, survival
from .contraction_plan import BATCH, COLUMNS, INNER, ROWS, Plan, Side, Sides, extent
from .panels import Accesses, Array, Panels
from .tiled_array import Blueprint

KEPT = 1 << 22  # Elements of the smaller factor that a rank keeps for its later tasks.
WORTH_STEALING = 64  # Times LEAST, for each rank. Less work is over before the counters have been made and freed.
CARRIED = 1 << 17  # Bytes of partial sums that may travel in a round, which is quicker than making an array for them.


class Shelves:
    """Two rooms for panels, which take turns: one is multiplied while the next arrives. A room is filled with up to
    `capacity` elements, and its panels are found again until then."""

    def __init__(self, panels: Panels, rooms: Sequence[Any], capacity: int) -> None:
        self._panels, self._rooms, self._capacity = panels, list(rooms), capacity
        self._free: Array = np.empty(0)
        self._kept: dict[Sides, Callable[[], Array]] = {}

    def start(self, sides: Sides, accesses: Accesses) -> Callable[[], Array]:
        """Returns the function that waits for that panel, which is valid until two more have been started."""
        if sides not in self._kept:
            if (panel := self._panels.in_place(sides, accesses)) is not None:
                return panel.view
            self._kept[sides] = self._panels.start(sides, self._panels.empty(sides, self._empty))
        return self._kept[sides]

    def _empty(self, shape: Sequence[int], dtype: np.dtype[Any]) -> Array:
        size = math.prod(shape)
        if size > len(self._free):
            self._rooms.reverse()
            self._kept.clear()
            self._free = self._rooms[0].empty([max(size, self._capacity)], dtype)
        taken, self._free = self._free[:size], self._free[size:]
        return taken.reshape(shape)


class Multiplier:
    """One rank's means of computing a plan's products. The right factor is None in a sum over axes."""

    def __init__(self, plan: Plan, dtype: np.dtype[Any], rooms: Any) -> None:
        self._plan, self._dtype, self.rooms = plan, dtype, rooms
        self.results = Panels(plan.result, plan.groups[:INNER], dtype)
        self._shelves: list[Shelves] = []
        rows, columns = plan.groups[ROWS], plan.groups[COLUMNS]
        # As in "ki,kj" of one array. Where the rows are also the columns, both factors then have the same panel.
        self._is_square = (plan.left.array is plan.right.array and len(rows) == len(columns)
                           and plan.left.labels.translate(str.maketrans(rows, columns)) == plan.right.labels)

    def product(self, sides: Sides) -> Array:
        """It is valid until the next."""
        accesses = [Accesses(), Accesses()]
        try:
            return self._product(sides, accesses)
        except BaseException:
            for each in accesses:
                each.end()
            self.rooms.clear()  # A get may yet land in them.
            self._shelves = []
            raise

    def _product(self, sides: Sides, accesses: list[Accesses]) -> Array:
        total, steps = self.results.empty(sides[:INNER], self.rooms["total"].empty), list(self._plan.steps(sides))
        if not steps:
            total[...] = 0
            return total
        following = self._start(sides, steps[0], accesses[0])
        for step in range(len(steps)):
            waits = following
            if step + 1 < len(steps):
                following = self._start(sides, steps[step + 1], accesses[(step + 1) % 2])
            term = self.results.empty(sides[:INNER], self.rooms["term"].empty) if step else total
            self._multiply(term, *[wait() for wait in waits])
            accesses[step % 2].end()
            if step:
                total += term
        return total

    def _start(self, sides: Sides, inner: Side, accesses: Accesses) -> list[Callable[[], Array]]:
        plan = self._plan
        self._shelves = self._shelves or [
            Shelves(Panels(term, [plan.groups[group] for group in (BATCH, free, INNER)], self._dtype),
                    [self.rooms[free, turn] for turn in range(2)], min(capacity, term.array.size))
            for term, free, capacity in ((plan.left, ROWS, 0), (plan.right, COLUMNS, KEPT)) if term.array is not None]
        if self._is_square and sides[ROWS] == sides[COLUMNS]:
            return [self._shelves[0].start((sides[BATCH], sides[ROWS], inner), accesses)] * 2
        return [shelves.start((sides[BATCH], sides[free], inner), accesses)
                for shelves, free in zip(self._shelves, (ROWS, COLUMNS))]

    def _multiply(self, out: Array, left: Array, right: Array | None = None) -> None:
        if right is not None and left.shape[1] == right.shape[1] > 1 and np.may_share_memory(left, right):
            right = right.copy("K")  # NumPy would call syrk, which gives other bits than a rank that fetches both gets.
        if right is None:
            left.sum(axis=2, dtype=self._dtype, out=out, keepdims=True)
        elif left.shape[2] == 1:
            np.multiply(left, right.swapaxes(1, 2), out=out)
        elif self.results.is_turned:
            np.matmul(right, left.swapaxes(1, 2), out=out.swapaxes(1, 2))
        else:
            np.matmul(left, right.swapaxes(1, 2), out=out)


def number_of(plan: Plan, dtype: np.dtype[Any]) -> Any:
    """Collective, once the ranks have agreed. A result without axes, on every rank."""
    with scratch.rooms() as rooms:
        multiplier = Multiplier(plan, dtype, rooms)
        terms = _on_every_rank(plan, lambda task: multiplier.product(plan.tasks[task].sides)[0, 0, 0], dtype)
        return terms.sum(dtype=dtype)


def _on_every_rank(plan: Plan, work: Callable[[int], Any], dtype: np.dtype[Any]) -> Any:
    """Collective. The array of what work() gives for each task."""
    ranks, tasks = survival.survivors(), plan.tasks
    queues = stealing.queues_of([task.home for task in tasks], [task.cost for task in tasks], ranks)
    owners = [rank for _, rank in sorted((task, rank) for rank, queue in zip(ranks, queues) for task in queue)]
    return sharing.share_out(len(tasks), work, owners=owners, description=None, dtype=dtype)


def fill_result(plan: Plan, dtype: np.dtype[Any], scale: Array | None, addend: Any, *, may_refuse: bool) -> None:
    """Collective, once the ranks have agreed. Sets every element of the result, which is neither a factor nor the
    `addend`. Partial sums go into a round or an array of their own, and are then added in a fixed order."""
    tasks, by_result = plan.tasks, collections.defaultdict(list)
    for number, task in enumerate(tasks):
        by_result[task.sides[:INNER]].append(number)
    sums = [numbers for numbers in by_result.values() if len(numbers) > 1]
    places, end = {}, 0
    for number in sorted((number for numbers in sums for number in numbers), key=lambda number: tasks[number].home):
        places[number] = slice(end, end := end + math.prod(map(extent, tasks[number].sides[:INNER])))

    costs = [task.cost for task in tasks]
    may_steal = sum(costs) > WORTH_STEALING * contraction_plan.LEAST * len(survival.survivors())
    longest = max([place.stop - place.start for place in places.values()], default=0)
    are_carried = not may_steal and 0 < len(tasks) * longest * dtype.itemsize <= CARRIED

    def finish(sides: Sides, total: Array) -> None:
        if scale is not None and sides[INNER]:
            np.multiply(total, scale, out=total, dtype=np.promote_types(total.dtype, scale.dtype))
        if addend is not None:
            panels = Panels(plan.result._replace(array=addend), plan.groups[:INNER], dtype)
            total += panels.start(sides[:INNER], panels.empty(sides[:INNER], np.empty))()
        multiplier.results.store(sides[:INNER], total)

    def multiply(number: int) -> None:
        total = multiplier.product(tasks[number].sides)
        if number not in places:
            finish(tasks[number].sides, total)
        elif are_carried:
            parcel[:total.size] = total.reshape(-1)
        else:
            partial[places[number]] = total.reshape(-1)

    def carry(number: int) -> tuple[Array]:
        patiently(multiply)(number)
        return (parcel,)

    def term_of(number: int) -> Any:
        place = places[number]
        return partial[number, :place.stop - place.start].copy() if are_carried else partial.get(place)

    def add(which: int) -> None:
        first, *others = sums[which]
        total = term_of(first)
        for number in others:
            total += term_of(number)
        finish(tasks[first].sides, total.reshape(list(map(extent, tasks[first].sides[:INNER]))))

    def patiently(work: Callable[[int], object]) -> Callable[[int], object]:
        """Other tasks may have changed the program's array already, so none can be refused for lack of memory."""
        return work if may_refuse else lambda number: shortage.outlast(lambda _: work(number), ())

    with contextlib.ExitStack() as stack:
        multiplier = Multiplier(plan, dtype, stack.enter_context(scratch.rooms()))
        if are_carried:
            parcel = np.zeros(longest, dtype)
            partial = _on_every_rank(plan, carry, np.dtype([("terms", dtype, (longest,))]))["terms"]
        else:
            if sums:
                partial = stack.enter_context(Blueprint(end, dtype).made(zeroed=False)._for_a_moment())
            stealing.run([task.home for task in tasks], costs, patiently(multiply), may_steal=may_steal)
        if sums:
            stealing.run([tasks[numbers[0]].home for numbers in sums], list(map(len, sums)), patiently(add),
                         may_steal=False)
