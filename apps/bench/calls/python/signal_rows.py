"""The rows of signals, of lists of requests and of the try-lock."""

import contextlib
import itertools
from typing import Any

import ferry
from cases import CASES, Case, Plan, Prepared, numbers, same
from segment_rows import SMALL, call, transfer


def add_exchange(plan: Plan, work: str, count: int) -> None:
    """A halo has two sides, each a node away. A ping-pong is between the first rank and the last."""
    @contextlib.contextmanager
    def prepare(_: str) -> Prepared:
        me, ranks, is_halo = ferry.rank(), plan["ranks"], work == "halo step"
        peers = [ranks - 1 - me] * (me in (0, ranks - 1))
        if is_halo:
            peers = [(me + sign * plan["ranks_per_node"]) % ranks for sign in (1, -1)]
        source, steps = numbers(count, plan["seed"], 0), itertools.count(1)
        with ferry.alloc((2, count)) as data, ferry.alloc(2, "int64") as flags:
            outgoing = [(data[peer][side], flags[peer][side]) for side, peer in enumerate(peers)]
            incoming = [flags[me][side] for side in range(len(peers))]

            def send(number: int) -> None:
                for view, flag in outgoing:
                    view.put_signal(source, flag, number)

            def receive(number: int) -> None:
                for flag in incoming:
                    flag.wait_until(">=", number)

            def step() -> None:
                number = next(steps)
                for half in (send, receive) if is_halo or me == 0 else (receive, send):
                    half(number)

            yield step, lambda _: all(same(data[me][side].get(), source) for side in range(len(peers)))

    CASES.append(Case("Python", "RemoteArray.put_signal RemoteArray.wait_until", work, "all", "small",
                      f"{count} doubles", {"interface": "MPI", "place": "all"}, prepare))


def get_first(s: Any) -> Any:
    requests = [s.view.get(wait=False)]
    return requests[ferry.wait_any(requests) or 0].wait()


def increment_if_free(s: Any) -> None:
    if s.whole[1].try_lock():
        s.view.put(s.view.get() + 1)
        s.whole[1].unlock()


def increment(s: Any) -> None:
    s.view += 1


def add_rows(plan: Plan) -> None:
    add_exchange(plan, "halo step", 1024)
    add_exchange(plan, "ping-pong", 1)
    transfer(plan, "wait_any", "get a word", get_first, lambda s: s.view.copy(), SMALL)
    transfer(plan, "wait_all", "get a word", lambda s: ferry.wait_all([s.view.get(wait=False)])[0],
             lambda s: s.view.copy(), SMALL)
    transfer(plan, "RemoteArray.try_lock", "locked increment", increment_if_free, increment, SMALL)
    call(plan, "dead_ranks", "ask", lambda s: ferry.dead_ranks(), lambda s: [])
