"""Ways for all ranks to die. None may lose memory, and heirs must come and read it."""

import json
import time
from collections.abc import Callable

from .fleet import LEASE, Fleet


def _await_pool(fleet: Fleet) -> None:
    """Until one begins that has no other load, whose writes would hold its fences up."""
    (sign := fleet.records / "quiet-pool").unlink(missing_ok=True)
    fleet.expect("a pool to begin", sign.exists)


def _kill_all(fleet: Fleet, beside: Callable[[], None] = lambda: None) -> None:
    """Each process kills itself on seeing the first file, and new ones wait for the second."""
    began = time.monotonic_ns()
    ranks = fleet.ranks_on(fleet.present)
    (fleet.records / "doom").touch()
    fleet.log(note="doomed", ranks=ranks, joining=False, **{"from": began})
    beside()

    def have_all_failed() -> bool:
        status = json.loads(fleet.ask(fleet.places[fleet.present[0]], "status", "--json") or "{}")
        return bool(status) and set(status["failed_ranks"]) >= set(ranks)

    fleet.expect("all ranks to fail", have_all_failed)
    fleet.log(note="all_died")
    (fleet.records / "inherit").touch()


def die_at_any_time(fleet: Fleet) -> None:
    time.sleep(fleet.random.uniform(0, 3))
    _kill_all(fleet)


def die_beside_silence(fleet: Fleet) -> None:
    """Their sums for a frozen machine are parked or held. It has neither the pool's counter nor a copy of that."""
    silent = fleet.machine(fleet.present[-2])
    _await_pool(fleet)
    silent.freeze(True)
    time.sleep(0.7 * LEASE)
    _kill_all(fleet, lambda: silent.freeze(False))


def die_with_machine(fleet: Fleet) -> None:
    def cut_power() -> None:
        fleet.cut_power([fleet.places[fleet.present.pop(fleet.random.randrange(len(fleet.present)))]])

    _await_pool(fleet)
    time.sleep(fleet.random.uniform(0, 0.5))
    _kill_all(fleet, cut_power)


BY_NAME = {ending.__name__: ending for ending in (die_beside_silence, die_at_any_time, die_with_machine)}
