"""Runs a job through a schedule, and records it."""

import json
import os
import re
import subprocess
import time
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import product

from .job import Job, Setup
from .meter import INTERVAL, Meter
from .network import End
from .record import NEVER, Life, Record
from .schedule import LOSSES, Event

_TICK, _STARVING_PERIOD, _FOOTPRINT_EVERY = 0.01, 0.2, 2.0
_UNITS = {"us": 1e-6, "ms": 1e-3, "s": 1, "min": 60, "h": 3600}


def lease_of(setup: Setup) -> float:
    info = subprocess.run([setup.programs / "ferry", "info"], env=setup.environment(), capture_output=True, text=True)
    found = re.search(r"^FERRY_LEASE=\s*([\d.]+)\s*([a-z]+)", info.stdout, re.M)
    if not found:
        raise RuntimeError(info.stderr.strip() or "`ferry info` names no lease")
    is_doubled = setup.nodes > 4 and "FERRY_LEASE" not in setup.environment()  # As `ferry info` explains.
    return float(found[1]) * _UNITS[found[2]] * (1 + is_doubled)


class Player:
    def __init__(self, job: Job, events: list[Event], begins: str | None, grace: float) -> None:
        """The work begins with the first line that matches `begins`, or else when all nodes are up."""
        self.record = Record(job.setup, lease_of(job.setup))
        self._job, self._events, self._begins, self._grace = job, deque(events), begins, grace
        self._links = list(job.setup.links)
        self._on: dict[int, tuple[Life, Meter]] = {}
        self._starved: dict[int, float] = {}
        self._frozen: set[int] = set()
        self._delay = self._footprints_at = self._census_at = 0.0
        self._census: Future[str] | None = None
        self._view_counted: set[tuple[int, int]] = set()
        self._away: set[int] = set()  # Ranks whose shards were not at home at the last census, or have been lost since.
        self._failovers = 0  # At that census.

    def play(self, timeout: float) -> Record:
        self.record.loads.append(os.getloadavg()[0])
        deadline = time.monotonic() + timeout
        self._asker = self._job.enter_context(ThreadPoolExecutor(1))  # Its last question ends with the machines.
        self._job.start()
        self._job.callback(self._stop_meters)
        self._watch(list(self._job.machines), time.monotonic())
        while not all(self._is_out_of_reach(machine) for machine in self._on) or self._events and self._on:
            time.sleep(_TICK)
            now = time.monotonic()
            if now > deadline:
                self.record.failures.append(f"the job had not ended after {timeout:g} s")
                break
            self._read_output(now)
            self._notice_ends(now)
            self._follow_schedule(now)
            self._starve(now)
            self._take_census(now)
        self._switch_off(list(self._on), time.monotonic())
        self._read_output(time.monotonic())
        self.record.loads.append(os.getloadavg()[0])
        self.record.ended = time.monotonic()
        if self._events:
            self.record.failures.append(f"the job ended before '{self._events[0]}' at {self._events[0].at:.1f} s")
        return self.record

    def _stop_meters(self) -> None:
        for _, meter in self._on.values():
            meter.stop()

    def _is_out_of_reach(self, machine: int) -> bool:
        """It would not learn that the job has ended, and others have."""
        is_apart = self._on[machine][0].isolated or self._starved.get(machine) == 100
        return is_apart and any(life.status is not None and life.lost == NEVER for life in self.record.lives)

    def _watch(self, machines: list[int], booted: float) -> None:
        for machine in machines:
            meter = Meter(self._job.machines[machine], self._job.ferry)
            life = Life(machine, booted, meter.samples, [(booted, self._links[machine].mbit)])
            self._on[machine] = life, meter
            self.record.lives.append(life)

    def _switch_off(self, machines: list[int], now: float) -> None:
        for machine in machines:
            life, meter = self._on.pop(machine)
            meter.stop()
            life.ended, life.overflows = now, self._job.network.overflows(machine)
            self._starved.pop(machine, None)
            self._frozen.discard(machine)

    def _read_output(self, now: float) -> None:
        for machine, line in self._job.new_output():
            self.record.output.append((now, machine, line))
            if self._begins and re.search(self._begins, line):
                self.record.began = min(self.record.began, now)
            if expelled := re.search(r"node (\d+) has been expelled", line):
                self._note_expulsion(int(expelled[1]))
        if not self._begins and self.record.began == NEVER and self._are_all_up():
            self.record.began = now

    def _note_expulsion(self, node: int) -> None:
        """A machine that has come back is not meant, until its nodes have been up."""
        life = next(life for life in reversed(self.record.lives) if life.machine == node // self._job.setup.nodes)
        if life.lost == NEVER and any(sample.nodes_up for sample in life.samples):
            life.expelled.add(node)

    def _are_all_up(self) -> bool:
        lives = [life for life, _ in self._on.values()]
        return all(life.samples and life.samples[-1].nodes_up == self._job.setup.nodes for life in lives)

    def _notice_ends(self, now: float) -> None:
        for machine, (life, _) in list(self._on.items()):
            life.status = self._job.machines[machine].status()
            if life.status is None and now > life.lost + self._grace:
                self._strike(Event(0, "cut", (machine,)), now)
            elif life.status is not None:
                if life.lost != NEVER:
                    self._job.cut_power([machine])
                self._switch_off([machine], now)

    def _is_safe(self, now: float) -> bool:
        """Only samples count that were taken once the last event could be noticed."""
        since = max((at + 2 * self.record.lease for at, event in self.record.events if event.kind in LOSSES), default=0)
        since = max(since, now - 5 * INTERVAL)
        latest = (life.samples[-1] for life, _ in self._on.values())
        return self._are_all_up() and all(sample.at > since and not sample.at_risk for sample in latest)

    def _follow_schedule(self, now: float) -> None:
        while self._events and (late := now - self.record.began - self._delay - self._events[0].at) >= 0:
            event = self._events[0]
            is_still_on = event.kind == "arrive" and self._on.keys() & event.machines
            if is_still_on or event.when_safe and not self._is_safe(now):
                self._delay += late
                return
            if not self._on:
                return
            self._strike(self._events.popleft(), time.monotonic())

    def _strike(self, event: Event, now: float) -> None:
        job, on = self._job, [machine for machine in event.machines if machine in self._on]
        self.record.events.append((now, event))
        if event.kind in LOSSES:
            for machine in on:
                self._on[machine][0].lost = min(self._on[machine][0].lost, now)
                ranks = job.setup.nodes * job.setup.ranks_per_node
                self._away.update(range(machine * ranks, (machine + 1) * ranks))
        if event.kind in ("cut", "kill"):
            (job.cut_power if event.kind == "cut" else job.kill)(on)
            self._switch_off(on, now)
        elif event.kind == "warn":
            for machine in on:
                job.machines[machine].warn()
        elif event.kind == "arrive":
            job.boot(event.machines)
            self._watch(list(event.machines), now)
        elif event.kind in ("isolate", "heal"):
            others: list[End] = ["store", *(set(range(len(self._links))) - set(event.machines))]
            paths = [*product(event.machines, others), *product(others, event.machines)]
            name = "apart_" + "_".join(map(str, event.machines))
            if event.kind == "isolate":
                job.network.cut(name, paths)
            else:
                job.network.heal(name, paths)
            for machine in on:
                self._on[machine][0].isolated = event.kind == "isolate"
        elif event.kind == "link":
            for machine in event.machines:
                self._links[machine] = job.setup.links[machine].at_speed(event.value, job.setup.mtu)
                job.network.cap(machine, self._links[machine])
            for machine in on:
                self._on[machine][0].speeds.append((now, event.value))
        elif event.kind == "lose":
            for machine in event.machines:
                job.network.lose(machine, event.value)
        elif event.kind == "starve":
            self._starved |= dict.fromkeys(on, event.value)

    def _starve(self, now: float) -> None:
        for machine, percent in self._starved.items():
            is_due = 100 * (now / _STARVING_PERIOD % 1) < percent
            if is_due != (machine in self._frozen):
                self._job.machines[machine].freeze(is_due)
                self._frozen ^= {machine}

    def _take_census(self, now: float) -> None:
        """Only `ferry status` says whose shards have moved. It calls all launchers, so it waits for a new view."""
        if now > self._footprints_at:
            self._footprints_at = now + _FOOTPRINT_EVERY
            for machine, (life, _) in self._on.items():
                life.footprints.append((now, *self._job.machines[machine].footprint()))
        if self._census and self._census.done():
            self._note_shards(self._census.result())
            self._census = None
        witnesses = [life for life, _ in self._on.values() if life.samples and life.lost == NEVER and not life.isolated]
        view = {(life.samples[-1].failovers, life.samples[-1].astray) for life in witnesses[:1]}
        if view - self._view_counted - {(0, 0)} and not self._census and now > self._census_at:
            self._view_counted, self._census_at = view, now + 0.5
            self._census = self._asker.submit(self._job.ask, witnesses[0].machine, "status", "--json")

    def _note_shards(self, status: str) -> None:
        try:
            seen = json.loads(status)
        except json.JSONDecodeError:  # The machine or the job ended meanwhile.
            return
        moved = {shard["rank"] for shard in seen["shards"] if shard["primary"] != shard["home"]}
        ranks = self._job.setup.nodes * self._job.setup.ranks_per_node
        staying = {machine: life for machine, (life, _) in self._on.items() if life.lost == NEVER}
        for rank in moved - self._away if seen["failovers"] > self._failovers else ():  # Shards also move by plan.
            if rank // ranks in staying:
                staying[rank // ranks].displaced.add(rank)
        self._away = moved | {rank for rank in self._away if rank // ranks not in staying}
        self._failovers = seen["failovers"]
