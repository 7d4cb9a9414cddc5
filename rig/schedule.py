"""What happens to which machines, and when."""

import random
import re
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import cycle

from .job import Setup

LOSSES = ("cut", "kill", "warn")
KINDS = {
    "cut": "its power goes, and nothing tells the others",
    "kill": "all its processes die, and its kernel closes their connections",
    "warn": "its launcher gets SIGTERM; its power goes when that ends, or after --grace",
    "arrive": "it boots, with --rejoin if it has run before; if it still runs, this waits until it is off",
    "isolate": "these machines and the others cannot reach each other",
    "heal": "ends that",
    "link=MBIT": "its link gets this speed",
    "lose=PERCENT": "so much of what it sends is lost",
    "starve=PERCENT": "its processes are stopped for so much of each 200 ms: 100 is a pause, and 0 ends it",
}


@dataclass(frozen=True)
class Event:
    at: float  # Seconds after the work began.
    kind: str
    machines: tuple[int, ...]
    value: float = 0
    when_safe: bool = False  # It waits until all memory has two copies, and all later events wait as long.

    def __str__(self) -> str:
        return f"{self.kind}{'' if self.kind in KINDS else f'={self.value:g}'} {','.join(map(str, self.machines))}"


def _machines(text: str, setup: Setup) -> Iterator[int]:
    everyone = range(len(setup.links))
    for word in text.split(","):
        span = re.fullmatch(r"(\d+)(?:-(\d+))?", word)
        if span and int(span[1]) <= int(span[2] or span[1]) < len(everyone):
            yield from range(int(span[1]), int(span[2] or span[1]) + 1)
        elif zone := [machine for machine in everyone if setup.zone_of(machine) == word]:
            yield from zone
        else:
            raise ValueError(f"'{word}' is none of machines 0-{everyone[-1]} and zones z0 to z{setup.zones - 1}")


def given(text: str, setup: Setup) -> Event:
    """SECONDS:KIND:MACHINES, as in 5:cut:3, 9:arrive:4-7, 5:cut:z1 or 2:link=100:0,2."""
    parts = re.fullmatch(r"(\d*\.?\d+)s?:([a-z]+)(?:=(\d*\.?\d+)%?)?:(.+)", text.replace(" ", ""))
    if not parts:
        raise ValueError(f"'{text}' is not SECONDS:KIND:MACHINES, such as 5:cut:3")
    at, kind, value, machines = parts.groups()
    if (kind, value is not None) not in {(known.split("=")[0], "=" in known) for known in KINDS}:
        raise ValueError(f"in '{text}', the kind must be one of {', '.join(KINDS)}")
    if value and not (float(value) > 0 if kind == "link" else float(value) <= 100):
        raise ValueError(f"in '{text}', {value} is out of range")
    return Event(float(at), kind, tuple(sorted(set(_machines(machines, setup)))), float(value or 0))


def wandering(text: str, setup: Setup, seed: int) -> list[Event]:
    """SECONDS:KIND:SPELLS, as in 5:link=50:6. Each spell strikes another machine, and ends as the next begins."""
    parts = re.fullmatch(r"([^:]+:(?:link|lose|starve)=[^:]+):([1-9]\d*)", text.replace(" ", ""))
    if not parts or not (spell := given(f"{parts[1]}:0", setup)).at:
        raise ValueError(f"'{text}' is not SECONDS:KIND:SPELLS with link, lose or starve, such as 5:link=50:6")
    order, events = random.Random(seed).sample(setup.starters, len(setup.starters)), list[Event]()
    for number, machine in zip(range(int(parts[2])), cycle(order)):
        if events:
            (relieved,) = events[-1].machines
            usual = setup.links[relieved].mbit if spell.kind == "link" else 0
            events.append(Event(number * spell.at, spell.kind, (relieved,), usual))
        events.append(Event(number * spell.at, spell.kind, (machine,), spell.value))
    return events


def drawn(setup: Setup, seed: int, losses: int, kinds: list[str], gap: float, down: float) -> list[Event]:
    """One machine at a time is lost, and comes back. Each has its turn before any has another, and so has each kind."""
    dice, events, now = random.Random(seed), list[Event](), 0.0
    order: list[int] = []
    for loss in range(losses):
        order = order or dice.sample(setup.starters, len(setup.starters))
        machine, now = order.pop(), now + gap * dice.uniform(0.5, 1.5)
        events.append(Event(now, kinds[loss % len(kinds)], (machine,), when_safe=True))
        now += down * dice.uniform(0.5, 1.5)
        events.append(Event(now, "arrive", (machine,)))
    return events


def in_order(events: list[Event], setup: Setup) -> list[Event]:
    """Refuses what cannot happen."""
    events, on, apart = sorted(events, key=lambda event: event.at), set(setup.starters), set[object]()
    for event in events:
        named = set(event.machines)
        if event.kind == "arrive" and named & on:
            raise ValueError(f"'{event}' at {event.at:g} s: machine {min(named & on)} is still there")
        if event.kind in (*LOSSES, "starve") and named - on:
            raise ValueError(f"'{event}' at {event.at:g} s: machine {min(named - on)} is not there")
        if event.kind in ("isolate", "heal"):
            if (event.machines in apart) != (event.kind == "heal"):
                raise ValueError(f"'{event}' at {event.at:g} s: isolate and heal take turns, on the same machines")
            apart ^= {event.machines}
        on = on | named if event.kind == "arrive" else on - named if event.kind in LOSSES else on
    return events
