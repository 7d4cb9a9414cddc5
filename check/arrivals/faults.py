"""Losses, and the arrivals that make up for them. None may lose data, and all ranks must be back after each."""

import json
import time
from collections.abc import Callable
from itertools import product

from rig.network import End, Link
from rig.processes import wait_until

from .fleet import EXPEL, LEASE, Fleet

MOST_RESTARTS = 3  # Of a rank on its node.
SLOW_MBIT = 5
STAGES = ["init", "catch_up", "trespass", "admit", "begin"]


def _doom(fleet: Fleet, ranks: list[int], strike: Callable[[], None], joining: bool = False) -> None:
    """Only the processes that these ranks have meanwhile may fail. If `joining`, they may not have a record yet."""
    began = time.monotonic_ns()
    strike()
    fleet.log(note="doomed", ranks=ranks, joining=joining, **{"from": began})


def _take(fleet: Fleet, numbers: list[int], how: str, joining: bool = False) -> None:
    def strike() -> None:
        for number in numbers if how == "warn" else ():
            machine = fleet.machine(number)
            machine.warn()
            fleet.expect(f"machine {number} to leave", lambda: machine.status() is not None)
        (fleet.kill if how == "kill" else fleet.cut_power)(fleet.places[number] for number in numbers)

    _doom(fleet, fleet.ranks_on(numbers), strike, joining)


def _replace(fleet: Fleet, how: str = "") -> int:
    number = fleet.random.choice(fleet.present)
    _take(fleet, [number], how or fleet.random.choice(["warn", "cut", "kill"]))
    time.sleep(fleet.random.choice([0, fleet.random.uniform(0, 3 * LEASE)]))
    fleet.arrive([number])
    return number


def _others(fleet: Fleet, *numbers: int) -> list[int]:
    return [number for number in fleet.present if number not in numbers]


def _restartable(fleet: Fleet, numbers: list[int], times: int) -> list[int]:
    """The ranks of one of these machines that will still be started again so many times, if there is one."""
    number = min(fleet.random.sample(numbers, len(numbers)), key=fleet.restarts.__getitem__)
    if fleet.restarts[number] + times > MOST_RESTARTS:
        raise NoVictim
    fleet.restarts[number] += times
    return fleet.ranks_on([number])


class NoVictim(Exception):
    """Nothing was done."""


def _kill(fleet: Fleet, rank: int) -> None:
    _doom(fleet, [rank], lambda: fleet.kill_process(rank))


def restart_rank(fleet: Fleet) -> None:
    _kill(fleet, fleet.random.choice(_restartable(fleet, fleet.present, 1)))


def restart_node(fleet: Fleet) -> None:
    each = fleet.shape.ranks_per_node
    first = fleet.random.choice(_restartable(fleet, fleet.present, 1)[::each])
    _doom(fleet, [*range(first, first + each)], lambda: fleet.kill_process(first, its_agent=True))


def kill_newcomer(fleet: Fleet) -> None:
    """It dies at some stage of its way in, or after a write that it may not make yet."""
    rank = fleet.random.choice(_restartable(fleet, fleet.present, 2))
    fate = fleet.records / f"rank-{rank}.fate"
    fate.write_text(fleet.random.choice(STAGES))
    _kill(fleet, rank)
    fleet.expect(f"a newcomer for rank {rank}", lambda: not fate.exists())
    fleet.expect(f"the newcomer for rank {rank} to die", (fleet.records / f"rank-{rank}.died").exists)
    (fleet.records / f"rank-{rank}.died").unlink()


def replace_warned(fleet: Fleet) -> None:
    _replace(fleet, "warn")


def replace_cut(fleet: Fleet) -> None:
    _replace(fleet, "cut")


def replace_killed(fleet: Fleet) -> None:
    _replace(fleet, "kill")


def come_late(fleet: Fleet) -> None:
    if len(fleet.present) == fleet.shape.machines:
        raise NoVictim
    fleet.present.append(len(fleet.present))
    fleet.arrive(fleet.present[-1:])


def lose_while_joining(fleet: Fleet) -> None:
    number = fleet.random.choice(fleet.present)
    _take(fleet, [number], "warn")
    fleet.await_steps(_others(fleet, number))
    fleet.arrive([number])
    time.sleep(fleet.random.uniform(0, fleet.random.choice([0.3, 1.5])))
    _take(fleet, [number], fleet.random.choice(["cut", "kill"]), joining=True)
    fleet.arrive([number])


def pause_during_arrival(fleet: Fleet) -> None:
    other = fleet.machine(fleet.random.choice(_others(fleet, _replace(fleet, "warn"))))
    time.sleep(fleet.random.uniform(0, 0.5))
    other.freeze(True)
    time.sleep(fleet.random.uniform(0.2, 0.4 * EXPEL))
    other.freeze(False)


def kill_rank_during_arrival(fleet: Fleet) -> None:
    number = fleet.random.choice(fleet.present)
    rank = fleet.random.choice(_restartable(fleet, _others(fleet, number), 1))
    _take(fleet, [number], fleet.random.choice(["warn", "kill"]))
    fleet.arrive([number])
    time.sleep(fleet.random.uniform(0, 0.5))
    _kill(fleet, rank)


def _paths_of(fleet: Fleet, place: int) -> list[tuple[End, End]]:
    ends: list[End] = ["store", *(other for other in fleet.places if other != place)]
    return [*product([place], ends), *product(ends, [place])]


def replace_living(fleet: Fleet) -> None:
    """A machine is cut off with writes under way. Once its replacement works, it reaches the others again."""
    number = fleet.random.choice(fleet.present)
    place, old, ranks = fleet.places[number], fleet.machine(number), fleet.ranks_on([number])
    paths = _paths_of(fleet, place)
    lives = fleet.lives_of(ranks[0])

    def strike() -> None:
        fleet.network.cut("living", paths)
        time.sleep(0.2)
        old.freeze(True)  # So that it does not give itself up.

    _doom(fleet, ranks, strike)
    fleet.places[number], fleet.places[-1] = fleet.places[-1], place
    fleet.arrive([number])
    fleet.expect(f"a newcomer for rank {ranks[0]}", lambda: fleet.lives_of(ranks[0]) > lives)
    fleet.network.heal("living", paths)
    old.freeze(False)
    time.sleep(2 * LEASE)
    fleet.await_steps(fleet.present)
    fleet.await_safety()
    fleet.cut_power([place])


def trouble_beside_spare(fleet: Fleet) -> None:
    """A spare waits for a number, while a machine is cut off or paused for too short a time to lose its own."""
    if not fleet.shape.first_machines < fleet.shape.machines == len(fleet.present):
        raise NoVictim
    spare, place = fleet.places[-1], fleet.places[fleet.random.choice(fleet.present)]
    fleet.boot([spare])
    time.sleep(fleet.random.uniform(0, 4))
    seconds = fleet.random.uniform(0.5 * LEASE, 0.4 * EXPEL)
    if fleet.random.random() < 0.5:
        fleet.network.cut("brief", _paths_of(fleet, place))
        time.sleep(seconds)
        fleet.network.heal("brief", _paths_of(fleet, place))
    else:
        fleet.machines[place].freeze(True)
        time.sleep(seconds)
        fleet.machines[place].freeze(False)
    fleet.await_steps(fleet.present)
    fleet.cut_power([spare])


def replace_all(fleet: Fleet) -> None:
    """Every machine is warned in turn, while tasks are so slow that one pool may outlast them all."""
    (brake := fleet.records / "brake").touch()
    for number in fleet.random.sample(fleet.present, len(fleet.present)):
        lives = {rank: fleet.lives_of(rank) for rank in fleet.ranks_on([number])}
        _take(fleet, [number], "warn")
        fleet.arrive([number])
        fleet.expect(f"ranks {[*lives]} to come back", lambda: all(fleet.lives_of(r) > n for r, n in lives.items()))
        fleet.await_safety()
    brake.unlink()


def _take_zone(fleet: Fleet) -> list[int]:
    zone = fleet.random.randrange(fleet.shape.zones)
    numbers = [number for number in fleet.present if number % fleet.shape.zones == zone]
    _take(fleet, numbers, fleet.random.choice(["cut", "cut", "kill"]))
    return numbers


def lose_zone(fleet: Fleet) -> None:
    if fleet.shape.zones == 1:
        raise NoVictim
    numbers = _take_zone(fleet)
    if fleet.random.random() < 0.5:
        fleet.await_steps(_others(fleet, *numbers))
    fleet.arrive(numbers)


def _beside_eviction(fleet: Fleet, fault: Callable[[Fleet], None]) -> None:
    """The fault comes once a machine with a slow link has lost a shard for it, and may strike that machine too."""
    place = fleet.places[fleet.random.choice(fleet.present)]
    asked = next(fleet.places[number] for number in fleet.present if fleet.places[number] != place)

    def has_evicted() -> bool:
        status = json.loads(fleet.ask(asked, "status", "--json") or "{}")
        return any(node.get("slow", {}).get("evictions") for node in status.get("nodes", ()))

    fleet.network.cap(place, Link(SLOW_MBIT, queue_bytes=128 << 10, burst_kib=64))
    try:
        fleet.log(note="eviction", came=wait_until(has_evicted, 2 * EXPEL, every=0.2))
        fault(fleet)
        time.sleep(EXPEL)  # No step need end meanwhile: that machine's own ranks send all their bytes on its link.
    finally:
        fleet.network.cap(place, fleet.setup.links[place])


def replace_beside_eviction(fleet: Fleet) -> None:
    """A machine that is warned may not leave until the link mends (tests/open/drain_copies_through_slow_link.sh)."""
    _beside_eviction(fleet, fleet.random.choice([replace_cut, replace_killed, restart_node]))


def lose_zone_beside_eviction(fleet: Fleet) -> None:
    if fleet.shape.zones == 1:
        raise NoVictim
    _beside_eviction(fleet, lambda fleet: fleet.arrive(_take_zone(fleet)))


# How often each is drawn.
WEIGHTS: dict[Callable[[Fleet], None], float] = {
    restart_rank: 3,
    restart_node: 3,
    kill_newcomer: 4,
    replace_warned: 2,
    replace_cut: 2,
    replace_killed: 2,
    come_late: 6,
    lose_while_joining: 3,
    pause_during_arrival: 2,
    kill_rank_during_arrival: 2,
    replace_living: 2,
    trouble_beside_spare: 4,
    replace_all: 0.7,
    lose_zone: 6,
}
NEVER_DRAWN = [replace_beside_eviction, lose_zone_beside_eviction]  # That would change what every seed means.
BY_NAME = {fault.__name__: fault for fault in [*WEIGHTS, *NEVER_DRAWN]}
