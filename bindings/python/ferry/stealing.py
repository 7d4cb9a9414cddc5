"""A pool whose tasks run near their data, and are safe to repeat.

tasks() hands out its numbers in turn, to whoever asks. Here each rank has a queue of its own, and helps with those of
others once that is empty. Since a task only puts, it needs no receipts: what no survivor has done is done again.
"""

from __future__ import annotations

import heapq
from typing import Callable, Sequence

import numpy as np

from . import job, sharing, shortage, survival
from .tiled_array import Blueprint

CLAIMS = 16  # The most parts in which a queue is handed out. Each costs a round trip to a mirror.
LEFT_ALONE = 2  # The last parts of a queue on another node. Its rank is through them before their data could travel.
HELPED = 8  # The most other queues that a rank looks at.


def run(homes: Sequence[int], costs: Sequence[int], work: Callable[[int], object], *, may_steal: bool) -> None:
    """Collective, once the ranks have agreed on the call. Calls work(i) for each task, at best on the rank homes[i]."""
    ranks = survival.survivors()
    queues = queues_of(homes, costs, ranks)
    if may_steal and len(homes) > len(ranks) > 1:
        left = _with_stealing(queues, ranks, work)
        if not left:
            return
        ranks = survival.survivors()
        queues = [left[position::len(ranks)] for position in range(len(ranks))]
    sharing.share_out(len(ranks), lambda position: list(map(work, queues[position])), owners=ranks, description=None)


def queues_of(homes: Sequence[int], costs: Sequence[int], ranks: Sequence[int]) -> list[list[int]]:
    """The tasks of each of `ranks`. One stays at home unless most of it would exceed an even share."""
    queues: dict[int, list[int]] = {rank: [] for rank in ranks}
    loads, share, homeless = dict.fromkeys(ranks, 0), sum(costs) / len(ranks), []
    for task, (home, cost) in enumerate(zip(homes, costs)):
        if home in loads and (not loads[home] or loads[home] + cost / 2 <= share):
            queues[home].append(task)
            loads[home] += cost
        else:
            homeless.append(task)
    idlest = sorted((load, rank) for rank, load in loads.items())
    for task in sorted(homeless, key=lambda task: -costs[task]):
        load, rank = idlest[0]
        queues[rank].append(task)
        heapq.heapreplace(idlest, (load + costs[task], rank))
    return list(queues.values())


def _with_stealing(queues: list[list[int]], ranks: list[int], work: Callable[[int], object]) -> list[int]:
    """Returns the tasks that no survivor has done."""
    done = np.zeros(sum(map(len, queues)), np.int32)
    counters = shortage.repeated(lambda: Blueprint(len(ranks), np.int64, tile=(1,)).made(zeroed=True))

    def drain(position: int) -> None:
        if ranks[position] != job.rank():  # It has failed, and all survivors will share what it has left.
            return
        node = job.node_of(job.rank())
        nearest = sorted(range(len(ranks)), key=lambda i: (job.node_of(ranks[i]) != node, (i - position) % len(ranks)))
        for helped in nearest[:1 + HELPED]:
            queue, counter = queues[helped], counters._view(*counters._tiling.locate([helped]), shape=(), strides=())
            size = -(-len(queue) // CLAIMS)
            is_near = job.node_of(ranks[helped]) == node
            while queue and (is_near or size * (counters.get(helped) + LEFT_ALONE) < len(queue)):
                if (first := size * int(survival.finished(survival.started(counter.fetch_add)))) >= len(queue):
                    break
                for task in queue[first:first + size]:
                    work(task)
                    done[task] = 1

    with counters:
        sharing.share_out(len(ranks), drain, owners=ranks, description=None)
    if survival.survivors() == ranks:
        return []
    runs = survival.collective(shortage.repeated, job.allreduce_in_passing, done)
    return [int(task) for task in np.flatnonzero(runs == 0)]
