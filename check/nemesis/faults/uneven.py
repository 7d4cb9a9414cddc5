"""Links of unequal speed, on which the slowest machine deals its mirrors to others."""

import re
import time
from contextlib import ExitStack

from rig.processes import wait_until

from ..nemesis import Nemesis
from .passing import any_node, shuffled_machines
from .repairing import SecondFault

DEAL = re.compile(r"node (\d+) leaves (\d+)% of its mirrors")  # `ferry status` does not show deals, but the log does.


def _deals(n: Nemesis, machine: int) -> list[tuple[str, str]]:
    return DEAL.findall((n.cluster.directory / f"machine-{machine}.log").read_text())


def _await_deal(n: Nemesis, machine: int) -> None:
    """It returns while the mirrors move or just afterwards, or when the machine has not changed its mind for long."""
    known = len(_deals(n, machine))
    wait_until(lambda: len(_deals(n, machine)) > known, n.shape.expel)
    for node, percent in _deals(n, machine)[known:]:
        n.log(note="deal", node=int(node), percent=int(percent))
    time.sleep(n.random.choice([0, n.random.uniform(0, 0.5), n.random.uniform(0, 4)]))


def trouble_in_deal(n: Nemesis) -> None:
    """A second fault while mirrors leave a slower machine, or come back to it."""
    assert n.cluster.network, "it needs machines"
    slow, *others = shuffled_machines(n)
    mbit, on_the_way_back = n.random.choice([300, 500]), n.random.random() < 0.3
    second = SecondFault(n)
    victims: list[int | None] = [n.cluster.nodes_on(slow)[0], any_node(n), any_node(n)]
    with n.fault("uneven_links", "slow", nodes=n.nodes_up, mbit=mbit) as struck, ExitStack() as links:
        for machine in slow, *others:
            links.enter_context(n.cluster.network.throttled(machine, mbit if machine == slow else 2 * mbit))
        struck()
        _await_deal(n, slow)
        if not on_the_way_back:
            second.any("in_deal", victims)
    if on_the_way_back:
        _await_deal(n, slow)
        second.any("after_deal", victims)
    second.await_end()
