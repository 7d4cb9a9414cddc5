"""The rows of segments and of the job. Their works are those of works.cpp, so that MPI's times apply."""

import contextlib
import math
import types
from typing import Any

import ferry
import numpy as np
from cases import CASES, Action, Case, Plan, Prepared, add_numpy, numbers, same

SIZES, SMALL, LARGE = ("small", "large"), ("small",), ("large",)
IN_NUMPY: dict[str, Action] = {"ask": lambda s: s.source.shape,
                               "local copy": lambda s: np.rint(s.source * 2.0**20) / 2.0**20,
                               "local buffer": lambda s: pass_through(s, np.empty(s.count))}


def scene_of(work: str, count: int, seed: int) -> Any:
    """`whole` is the target's memory, `index` the elements of the transfer, and `view` those elements."""
    side = math.isqrt(count)
    shape: tuple[int, ...] = (side * 2, side * 2) if "patch" in work else (4 * count,)
    index: Any = np.s_[:side, :side] if "patch" in work else np.s_[::4] if "rows" in work else np.s_[:count]
    if "scattered" in work:
        index = np.random.default_rng(seed).permutation(4 * count)[:count]
    whole = np.zeros(shape, np.int64) if "atomic" in work or "increment" in work else numbers(shape, seed, 0)
    source = numbers(whole[index].shape, seed, 1)
    return types.SimpleNamespace(whole=whole, index=index, source=source, local=np.zeros_like(source),
                                 view=None if "scattered" in work else whole[index])


def transfer(plan: Plan, calls: str, work: str, action: Action, plain: Action, sizes: tuple[str, ...] = SIZES,
             places: tuple[str, ...] = ("near-unmirrored", "near", "far")) -> None:
    """`plain` does the same in NumPy, and gives the right answer. A write is timed with the flush that completes it."""
    reads = work.startswith("get")

    def add(place: str, size: str) -> None:
        count = 1 if sizes == SMALL else plan[size]

        @contextlib.contextmanager
        def prepare(_: str) -> Prepared:
            s, model = scene_of(work, count, plan["seed"]), scene_of(work, count, plan["seed"])
            target = plan["ranks"] - 1 if place == "far" else 1
            with ferry.alloc(s.whole.shape, s.whole.dtype, mirrored=place != "near-unmirrored") as segment:
                segment[ferry.rank()].put(s.whole)
                s.whole = segment[target]
                s.view = None if s.view is None else s.whole[s.index]

                def write() -> Any:
                    answer = action(s)
                    ferry.flush(target)
                    return answer

                def is_right(answer: Any) -> bool:
                    right = plain(model)
                    return (right is None or same(answer, right)) and same(s.whole.get(), model.whole)

                yield (lambda: action(s)) if reads else write, is_right

        is_local = place == "near-unmirrored" or (place == "near" and reads)
        against = {"interface": "NumPy" if is_local else "MPI", "place": "near-unmirrored" if is_local else "far"}
        given = "" if sizes == SMALL else f"{count} doubles"
        CASES.append(Case("Python", calls, work, place, size, given, against, prepare))
        if place == "near-unmirrored":
            add_numpy(work, place, size, lambda _: scene_of(work, count, plan["seed"]), plain)

    for place in places:
        for size in sizes:
            add(place, size)


def get(s: Any) -> Any:
    s.local[...] = s.view
    return s.local


def put(s: Any) -> None:
    s.whole[s.index] = s.source


def accumulate(s: Any) -> None:
    s.view += s.source


def accumulate_at(s: Any) -> None:
    s.whole[s.index] += s.source


def increment(s: Any) -> Any:
    s.whole[0] += 1
    return s.whole[0] - 1


def poll(request: Any) -> Any:
    while not request.test():
        pass
    return request.wait()


def store_directly(s: Any) -> None:
    with s.view.access(write=True) as values:
        values[...] = s.source


def increment_with_lock(s: Any) -> Any:
    s.whole[1].lock()
    s.view.put((old := s.view.get()) + 1)
    s.whole[1].unlock()
    return old[0]


def increment_in_block(s: Any) -> Any:
    with s.whole[1].locked():
        s.view.put((old := s.view.get()) + 1)
    return old[0]


def add_transfers(plan: Plan) -> None:
    for layout, sizes in ("", SIZES), (" short rows", SIZES), (" a patch", LARGE):
        transfer(plan, "RemoteArray.get", "get" + layout, lambda s: s.view.get(s.local), get, sizes)
        transfer(plan, "RemoteArray.put flush", "put" + layout, lambda s: s.view.put(s.source), put, sizes)
        transfer(plan, "RemoteArray.accumulate", "accumulate" + layout, lambda s: s.view.accumulate(s.source),
                 accumulate, sizes)
    transfer(plan, "RemoteArray.fill", "fill", lambda s: s.view.fill(7), lambda s: s.view.fill(7))
    transfer(plan, "RemoteArray.get_at", "get scattered", lambda s: s.whole.get_at(s.index), lambda s: s.whole[s.index])
    transfer(plan, "RemoteArray.put_at", "put scattered", lambda s: s.whole.put_at(s.index, s.source), put)
    transfer(plan, "RemoteArray.accumulate_at", "accumulate scattered",
             lambda s: s.whole.accumulate_at(s.index, s.source), accumulate_at)
    transfer(plan, "RemoteArray.__getitem__ RemoteArray.__array__", "get a word", lambda s: np.asarray(s.whole[:1]),
             get, SMALL)
    transfer(plan, "RemoteArray.__setitem__", "put a word", put, put, SMALL)
    transfer(plan, "Request.test Request.wait", "get a word", lambda s: poll(s.view.get(wait=False)), get, SMALL)
    transfer(plan, "Request.abandon", "put a word", lambda s: s.view.put(s.source, wait=False).abandon(), put, SMALL)
    transfer(plan, "RemoteArray.access", "put", store_directly, put)
    transfer(plan, "RemoteArray.in_place", "get", lambda s: s.view.in_place().copy(), get, places=("near-unmirrored",))
    transfer(plan, "RemoteArray.fetch_add", "atomic", lambda s: s.view.fetch_add(1), increment, SMALL)
    transfer(plan, "RemoteArray.swap", "atomic", lambda s: s.view.swap(1), increment, SMALL)
    transfer(plan, "RemoteArray.compare_swap", "atomic", lambda s: s.view.compare_swap(0, 1), increment, SMALL)
    transfer(plan, "RemoteArray.lock RemoteArray.unlock", "locked increment", increment_with_lock, increment, SMALL)
    transfer(plan, "RemoteArray.locked", "locked increment", increment_in_block, increment, SMALL)


def call(plan: Plan, calls: str, work: str, action: Action, right: Action | None = lambda s: True,
         sizes: tuple[str, ...] = SMALL, before: Action = lambda s: None) -> None:
    """The scene has `source`, a `segment` that holds it on every rank, an integer `counter` and a `folder`.
    `right` gives the answer, if the call has one."""
    place = "alone" if work in ("ask", "local buffer", "local copy", "read a save") else "all"
    reference = "NumPy" if work in IN_NUMPY else "plain" if work in ("save", "restore", "read a save") else "MPI"

    def add(size: str) -> None:
        count = plan[size] // 64 if work == "long pool" else plan[size]

        @contextlib.contextmanager
        def prepare(folder: str) -> Prepared:
            with ferry.alloc(count) as segment, ferry.alloc(1, np.int64) as counter:
                s = types.SimpleNamespace(source=numbers(count, plan["seed"], 0), segment=segment, counter=counter,
                                          folder=folder, count=count, last=plan["ranks"] - 1)
                segment[ferry.rank()].put(s.source)
                before(s)

                def is_right(answer: Any) -> bool:
                    return right is None or same(answer() if callable(answer) else answer, right(s))

                yield lambda: action(s), is_right

        given = f"{count} tasks" if "pool" in work else "" if sizes == SMALL else f"{count} doubles"
        CASES.append(Case("Python", calls, work, place, size, given, {"interface": reference, "place": place}, prepare))
        if work in IN_NUMPY:
            add_numpy(work, place, size, lambda _: types.SimpleNamespace(source=np.ones(count), count=count),
                      IN_NUMPY[work])

    for size in sizes:
        add(size)


def own_part(segment: Any) -> Any:
    with segment:
        return segment[ferry.rank()].get()


def allocate(s: Any) -> Any:
    segment = ferry.alloc(s.count)
    last = segment[ferry.rank()][-1].get()
    segment.free()
    return last


def run_pool(s: Any, is_watched: bool = True, depth: int = 0) -> Any:
    counter = s.counter[s.last]
    pool = ferry.tasks(s.count, outputs=[s.counter])
    if not is_watched:
        pool.unwatch()
    if depth:
        pool.run_ahead(depth)
    for _ in pool:
        counter.accumulate(1)
    pool.close()
    return lambda: counter[0].get()


def save(s: Any) -> Any:
    s.segment.save(s.folder)
    return lambda: own_part(ferry.restore(s.folder))


def pass_through(s: Any, buffer: Any) -> Any:
    buffer[...] = s.source
    return buffer.copy()


def add_rows(plan: Plan) -> None:
    """An action whose answer takes time to fetch returns a function that does so."""
    add_transfers(plan)
    against = {"interface": "MPI", "place": "all"}
    CASES.append(Case("Python", "declare_inputs init catch_up finalize", "start", "all", "small", "", against, None))
    call(plan, "barrier", "barrier", lambda s: ferry.barrier(), None)
    call(plan, "admit", "barrier", lambda s: ferry.admit(segment=s.segment, step=1), None)
    call(plan, "allreduce", "allreduce", lambda s: ferry.allreduce(s.source), lambda s: s.source * plan["ranks"], SIZES)
    call(plan, "broadcast", "broadcast", lambda s: ferry.broadcast(s.source), lambda s: s.source, SIZES)
    call(plan, "allgather", "allgather", lambda s: ferry.allgather(s.source[:s.count // plan["ranks"] or None]),
         lambda s: np.tile(s.source[:s.count // plan["ranks"] or None], (plan["ranks"], 1)), SIZES)
    call(plan, "agree", "allreduce a word", lambda s: ferry.agree(True))
    call(plan, "Segment.seal Segment.unseal", "two barriers",
         lambda s: (s.segment.seal(), s.segment.unseal()), None)
    call(plan, "Segment.seal_firmly", "two barriers", lambda s: (s.segment.seal_firmly(), s.segment.unseal()), None)
    call(plan, "Segment.accumulate_begin Segment.accumulate_end", "two barriers",
         lambda s: (s.segment.accumulate_begin(), s.segment.accumulate_end()), None)
    call(plan, "alloc Segment.free", "allocate", allocate, lambda s: 0, SIZES)
    call(plan, "tasks Pool.close", "pool", run_pool, lambda s: s.count)
    call(plan, "tasks", "long pool", run_pool, lambda s: s.count, LARGE)
    call(plan, "Pool.unwatch", "long pool", lambda s: run_pool(s, False), lambda s: s.count, LARGE)
    call(plan, "Pool.run_ahead", "long pool", lambda s: run_pool(s, depth=16), lambda s: s.count, LARGE)
    call(plan, "buffer", "local buffer", lambda s: pass_through(s, ferry.buffer(s.count)), lambda s: s.source, SIZES)
    call(plan, "rounded", "local copy", lambda s: ferry.rounded(s.source, 2.0**-20), lambda s: s.source, SIZES)
    call(plan, "Segment.save", "save", save, lambda s: s.source, SIZES)
    call(plan, "restore", "restore", lambda s: own_part(ferry.restore(s.folder)), lambda s: s.source, SIZES, save)
    call(plan, "open_save SavedSegment.__getitem__", "read a save", lambda s: ferry.open_save(s.folder)["x"][0][...],
         lambda s: s.source, SIZES, lambda s: ferry.save(s.folder, x=s.segment))
    call(plan, "rank", "ask", lambda s: ferry.rank(), lambda s: 0)
    call(plan, "size", "ask", lambda s: ferry.size(), lambda s: plan["ranks"])
    call(plan, "node_of", "ask", lambda s: ferry.node_of(plan["ranks_per_node"]), lambda s: 1)
    call(plan, "failed_ranks", "ask", lambda s: ferry.failed_ranks(), lambda s: [])
    call(plan, "is_newcomer", "ask", lambda s: ferry.is_newcomer(), lambda s: False)
    call(plan, "node_counters", "ask", lambda s: ferry.node_counters()["agent_cpu_ns"] > 0)
    call(plan, "Segment.__getitem__", "ask", lambda s: s.segment[s.last].rank, lambda s: s.last)
