"""Cuts that outlast every timer, and firewalls that answer with resets, as if nobody were behind them."""

import time

from ..nemesis import Nemesis
from .machines import LONG, learn_fate_of, links_of, nodes_on, with_ranks
from .passing import any_length, cut_off, shuffled_machines


def _very_long(n: Nemesis) -> float:
    """Nothing waits for longer than ten times FERRY_EXPEL and 15 s, unless it waits without limit."""
    return 11 * n.shape.expel + 15


def _all_links(n: Nemesis, machines: list[int]) -> set[tuple]:
    return {link for machine in machines for link in links_of(n, machine)}


def _cut_off_two(n: Nemesis, kind: str, seconds: float, resets: bool) -> None:
    """They are neighbours, so they hold both copies of some memory. Nothing crashes, and nothing may be lost."""
    first = with_ranks(n)[0]
    pair = [first, (first + 1) % n.shape.machines]
    if n.can_spare(nodes_on(n, pair)):
        with cut_off(n, kind, "hamper", pair, _all_links(n, pair), resets=resets):
            time.sleep(seconds)
        learn_fate_of(n, nodes_on(n, pair))


def cut_off_both_holders(n: Nemesis):
    _cut_off_two(n, "cut_off_both_holders", _very_long(n), resets=False)


def reject_both_holders(n: Nemesis):
    _cut_off_two(n, "reject_both_holders", LONG * n.shape.expel + 15, resets=True)


def black_out_for_long(n: Nemesis):
    machines = list(range(n.shape.machines))
    with cut_off(n, "black_out_for_long", "blackout", machines, _all_links(n, machines)):
        time.sleep(_very_long(n))


def reject_everything(n: Nemesis):
    machines = list(range(n.shape.machines))
    with cut_off(n, "reject_everything", "blackout", machines, _all_links(n, machines), resets=True):
        time.sleep(LONG * n.shape.expel + 15)


def reject_machine(n: Nemesis):
    machine = shuffled_machines(n)[0]
    with cut_off(n, "reject_machine", "silence", [machine], links_of(n, machine), resets=True):
        time.sleep(any_length(n))
