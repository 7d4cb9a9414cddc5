"""One machine that is slower than the others. Shards leave it, and come back."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from signal import SIGCONT, SIGSTOP

from rig.processes import wait_until

from ..nemesis import Nemesis
from . import aimed, drains
from .passing import any_node, send, shuffled_machines
from .repairing import SecondFault


def _usual_mbit(n: Nemesis) -> float:
    """What a machine sends. The load depends on the cores that it gets, so no fixed speed is sure to hold it up."""
    assert n.cluster.network, "it needs machines"
    before, began = n.cluster.network.bytes_sent(), time.monotonic()
    time.sleep(2)
    return 8e-6 * (n.cluster.network.bytes_sent() - before) / (time.monotonic() - began) / n.shape.machines


@contextmanager
def _starved(n: Nemesis, machine: int, share: float) -> Iterator[None]:
    """Its agents and ranks are stopped for that share of the time, in spells too short for a failover."""
    nodes, period, is_over = n.cluster.nodes_on(machine), n.shape.lease / 5, threading.Event()
    processes = n.cluster.processes_on(nodes)

    def starve() -> None:
        while not is_over.wait((1 - share) * period):
            send(processes, SIGSTOP)
            time.sleep(share * period)
            if ("hamper", nodes) not in n.in_force.copy().values():  # A pause of these nodes must last.
                send(processes, SIGCONT)

    thread = threading.Thread(target=starve)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


@contextmanager
def _uneven(n: Nemesis, kind: str, slow: int, its_link: float, other_links: float, stops: float = 0) -> Iterator[None]:
    """The links are given as shares of the usual traffic."""
    assert n.cluster.network, "it needs machines"
    usual = max(100, _usual_mbit(n))
    with n.fault(kind, "slow", nodes=n.nodes_up, machine=slow, usual_mbit=usual) as struck, ExitStack() as troubles:
        for machine in range(n.shape.machines):
            mbit = round(usual * (its_link if machine == slow else other_links))
            troubles.enter_context(n.cluster.network.throttled(machine, mbit))
        if stops:
            troubles.enter_context(_starved(n, slow, stops))
        struck()
        yield


def _strike_in_move(
    n: Nemesis, move: str, slow: int, trouble: AbstractContextManager[None], verdict: Callable[[], object]
) -> None:
    """A second fault once the verdict on the machine changes: as memory leaves it, or as it comes back."""

    def await_change(what: str, old: object) -> None:
        began = time.monotonic()
        came = wait_until(lambda: verdict() != old, 2 * n.shape.expel, every=0.1)
        n.log(note="move", what=what, came=came, seconds=time.monotonic() - began)
        time.sleep(n.random.choice([0, n.random.uniform(0, 0.5), n.random.uniform(0, 4)]))

    second, on_the_way_back, at_first = SecondFault(n), n.random.random() < 0.3, verdict()
    victims: list[int | None] = [n.cluster.nodes_on(slow)[0], any_node(n), any_node(n)]
    with trouble:
        await_change(move, at_first)
        if not on_the_way_back:
            second.any(f"in_{move}", victims)
        in_trouble = verdict()
    if on_the_way_back and in_trouble != at_first:
        await_change(f"return from {move}", in_trouble)
        second.any(f"after_{move}", victims)
    second.await_end()


def _quick_machine(n: Nemesis) -> int:
    return min(shuffled_machines(n), key=lambda machine: n.cluster.nodes_on(machine)[0] in n.vacating | set(n.slow))


def _sheds(n: Nemesis, machine: int) -> bool:
    n.note_shards()
    return any(n.evictions.get(node, 0) > 0 for node in n.cluster.nodes_on(machine))


def _trouble_in_shedding(n: Nemesis, kind: str, its_link: float, stops: float, other_links: float = 2) -> None:
    slow = _quick_machine(n)
    trouble = _uneven(n, kind, slow, its_link, other_links, stops)
    _strike_in_move(n, f"shedding_by_{kind}", slow, trouble, lambda: _sheds(n, slow))


def trouble_with_uneven_links(n: Nemesis) -> None:
    _trouble_in_shedding(n, "uneven_links", its_link=0.5, stops=0, other_links=1.2)


def trouble_with_slow_link(n: Nemesis) -> None:
    _trouble_in_shedding(n, "slow_link", its_link=0.15, stops=0)


def trouble_with_starved_machine(n: Nemesis) -> None:
    """Its link is slowed too, since the kernel of a machine that lacks cores would be."""
    _trouble_in_shedding(n, "starved_machine", its_link=0.3, stops=0.9)


def _beside_eviction(n: Nemesis, *others: Callable[[Nemesis], None]) -> None:
    """Each of them comes at a machine's first eviction. No round need end on the slow link: after a death, each rank
    reads all that the dead had written, and one on that link takes minutes for it."""
    for fault in others:
        slow = _quick_machine(n)
        with _uneven(n, "slow_link", slow, its_link=0.15, other_links=2):
            n.log(note="eviction", came=wait_until(partial(_sheds, n, slow), 2 * n.shape.expel, every=0.1))
            fault(n)
        n.await_recovery()


def saves_beside_eviction(n: Nemesis) -> None:
    _beside_eviction(n, aimed.trouble_in_save, aimed.trouble_at_unseal)


def drains_beside_eviction(n: Nemesis) -> None:
    _beside_eviction(n, drains.trouble_in_drain, drains.crash_drained_and_another)


def pools_beside_eviction(n: Nemesis) -> None:
    _beside_eviction(n, aimed.deaths_in_pool, aimed.kill_in_phase)
