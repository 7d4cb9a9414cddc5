"""Turns a record into figures. README.md says what each means."""

import re
from collections.abc import Iterable
from statistics import mean

from . import timeline
from .record import NEVER, Life, Record
from .schedule import LOSSES, Event
from .tables import Row

_SETTLING = 1.0  # Seconds after a repair, in which the waits that it held up end.


def _ratio(part: float, whole: float, scale: float = 1) -> float | None:
    return scale * part / whole if whole > 0 else None


def _total(lives: Iterable[Life], counter: str, first: float, last: float) -> float:
    return sum(life.gain(counter, first, last) for life in lives)


def _share(lives: list[Life], counter: str, first: float, last: float) -> float | None:
    return _ratio(_total(lives, counter, first, last), sum(life.capacity(first, last) for life in lives), 100)


def _first(lives: list[Life], since: float, until: float, counter: str) -> float | None:
    """How long it was until one of them saw that counter rise."""
    rises = []
    for life in lives:
        before = max((getattr(sample, counter) for sample in life.between(since - 1, since)), default=0)
        rises += [sample.at for sample in life.between(since, until) if getattr(sample, counter) > before][:1]
    return min(rises) - since if rises else None


class Figures:
    def __init__(self, record: Record) -> None:
        self._record, self._lives = record, record.lives
        folds = [at for at, _, line in record.output if re.match(r"halcyon: node=\d+ phase=fold", line)]
        self._last = max(folds, default=record.ended)
        self._first = min(record.began, self._last)
        self._calm_until = min([at for at, _ in record.events] + [self._last])
        events = list(zip(record.events, [at for at, _ in record.events[1:]] + [NEVER]))
        self.events = [self._event(at, event, min(following, self._last)) for (at, event), following in events]
        self.machines = [self._machine(machine) for machine in sorted({life.machine for life in self._lives})]
        self.program = self._program()
        timed = self._timed_machines()
        self.job = self._job() | {"fill_s": timeline.length_of("fill", timed)}
        self.timeline = timeline.describe(timed, self.program)
        self.failures = record.failures + self._failures()

    def _program(self) -> Row:
        """Halcyon's result."""
        line = next((line for _, _, line in self._record.output if line.startswith("ops_per_s=")), "")
        return {name: float(text) if text[0].isdigit() else text for name, text in re.findall(r"(\w+)=(\S+)", line)}

    def _timed_machines(self) -> list[timeline.Machine]:
        machines = []
        for row in self.machines:
            life = next(life for life in self._lives if life.machine == row["machine"])
            lines = (line for _, machine, line in self._record.output if machine == life.machine)
            link = {name: row[name] for name in ("mbit", "out_%", "in_%", "timeouts", "overflows")}
            machines.append(timeline.Machine(life.machine, life.booted, timeline.ranks_in(lines), link))
        return machines

    def _failures(self) -> list[str]:
        failed = [life for life in self._lives if life.status and life.lost == NEVER]
        failures = [f"machine {life.machine} ended with status {life.status}" for life in failed]
        if self._record.setup.is_halcyon and self.program.get("verified") != "yes":
            failures.append("Halcyon did not verify its result")
        return failures

    def _rate(self, lives: list[Life], first: float, last: float) -> float | None:
        return _ratio(_total(lives, "operations", first, last), last - first)

    def _repaired(self, others: list[Life], at: float) -> float | None:
        """How long it was until no shard was at risk again, after the first failover."""
        noticed = _first(others, at, NEVER, "failovers")
        if noticed is None:
            return None
        ends = []
        for life in others:
            before = max((sample.failovers for sample in life.between(at - 1, at)), default=0)
            safe = (one.at for one in life.between(at + noticed, NEVER) if one.failovers > before and not one.at_risk)
            ends.append(next(safe, NEVER))
        return min(ends) - at if min(ends) < NEVER else None

    def _floor(self, at: float, gone: list[Life], others: list[Life]) -> Row:
        """The machines that are there are taken to hold equal parts of all copies."""
        first_event = self._record.events[0][0]
        latest = (life.between(0, first_event)[-1:] for life in self._lives)
        copies = 2 * sum(sample.mirrored_bytes for samples in latest for sample in samples)
        lost = copies * len(gone) / max(1, len(gone) + len(others))
        seconds = _ratio(lost, sum(life.capacity(at, at + 1e-3) * 1e3 for life in others))
        return {"floor_s": None if seconds is None else self._record.lease + seconds, "lost_mib": lost / 2**20}

    def _event(self, at: float, event: Event, until: float) -> Row:
        there = [life for life in self._lives if life.booted <= at <= life.ended]
        named = [life for life in there if life.machine in event.machines]
        others = [life for life in there if life.machine not in event.machines]
        row: Row = {"at_s": at - self._first, "event": str(event)}
        settled, watched = at, until
        if event.kind in (*LOSSES, "isolate") or event.kind == "starve" and event.value == 100:
            if event.kind == "warn":
                took = max((life.ended - at for life in named), default=None)
                row["left_s"] = took
            else:
                took = self._repaired(others, at)
                row |= self._floor(at, named, others) | {"noticed_s": _first(others, at, NEVER, "failovers")}
                row["repaired_s"] = took
            row["ranks_failed_s"] = _first(others, at, until, "failed_ranks")
            settled = watched = min(self._last, at + took + _SETTLING) if took else self._last
            around = (max(self._first, at - 3), at), (settled, min(settled + 3, until))
            usual = max(self._rate(others, *span) or 0 for span in around)
            if usual and event.kind != "warn":  # Leaving takes too long for those rates to stand for it.
                row["work_lost_s"] = settled - at - _total(others, "operations", at, settled) / usual
        elif event.kind == "arrive":
            for name, counter in ("joined_s", "nodes_up"), ("working_s", "operations"):
                times = [_first([life], at, NEVER, counter) for life in named]
                row[name] = None if None in times else max(filter(None, times), default=None)
            home = (one.at for life in named[:1] for one in life.between(at, NEVER) if one.nodes_up and not one.astray)
            row["home_s"] = next((then - at for then in home), None)
            settled = at + max((value for value in list(row.values())[2:] if isinstance(value, float)), default=0)
        waits = (min(one.wait, one.at - at) for life in others for one in life.between(at, watched))
        row["stall_s"] = max(waits, default=None)
        row["rate_after"] = self._rate(self._lives, settled, until) if until - settled > 0.5 else None
        return row

    def _machine(self, machine: int) -> Row:
        lives, span = [life for life in self._lives if life.machine == machine], (self._first, self._last)
        seconds = sum(life.seconds(*span) for life in lives)
        dial_rates = (life.gain("dials", one.at, one.at + 1) for life in lives for one in life.between(*span))
        return {
            "machine": machine,
            "mbit": lives[-1].speeds[-1][1],
            "lives": len(lives),
            "rate": _ratio(_total(lives, "operations", *span), seconds),
            "out_%": _share(lives, "sent", *span),
            "in_%": _share(lives, "received", *span),
            "packets_s": _ratio(_total(lives, "packets", *span), seconds),
            "failed_over": sum(len(life.displaced) for life in lives),
            "expelled": sum(len(life.expelled) for life in lives),
            "dials": round(_total(lives, "dials", *span)),
            "most_dials_s": round(max(dial_rates, default=0)),
            "timeouts": round(_total(lives, "timeouts", *span)),
            "aborts": round(_total(lives, "aborts", *span)),
            "overflows": sum(life.overflows for life in lives),
        }

    def _growth(self) -> Row:
        """From the second quarter of the work to the last. Young machines would hide what the old ones keep."""
        quarter = (self._last - self._first) / 4
        lasting = [life for life in self._lives if life.lost == NEVER and life.booted < self._first + quarter]
        lives = lasting or self._lives
        row: Row = {}
        for name, column in ("private_mib", 1), ("descriptors", 2):
            for suffix, start in ("early", self._first + quarter), ("late", self._last - quarter):
                seen = [one[column] for life in lives for one in life.footprints if 0 <= one[0] - start < quarter]
                row[f"{name}_{suffix}"] = mean(seen) if seen else None
        joins = [took for event in self.events if isinstance(took := event.get("working_s"), float)]
        if some := len(joins) // 4:
            row |= {"working_s_early": mean(joins[slice(some, 2 * some)]), "working_s_late": mean(joins[-some:])}
        return row

    def _job(self) -> Row:
        lives, first, last = self._lives, self._first, self._last

        def numbers(rows: list[Row], name: str) -> list[float]:
            return [value for row in rows if isinstance(value := row.get(name), int | float)]

        # Halcyon times every call, where the rig only takes samples.
        stalls = [ms / 1e3 for ms in numbers([self.program], "longest_stall_ms")]
        waits = (one.wait for life in lives for one in life.between(first, last))
        row: Row = {
            "rate": self.program.get("ops_per_s", self._rate(lives, first, last)),
            "share_%": _share(lives, "sent", first, last),
            "stall_s": max(stalls or waits, default=None),
            "floor_s": max(numbers(self.events, "floor_s"), default=None),
            "failovers": max((life.samples[-1].failovers for life in lives if life.samples), default=None),
        }
        for name in "failed_over", "expelled", "dials", "timeouts", "aborts":
            row[name] = sum(numbers(self.machines, name))
        if self.events:
            row["calm_rate"] = self._rate(lives, first, self._calm_until)
            row["calm_share_%"] = _share(lives, "sent", first, self._calm_until)
            for name in "work_lost_s", "repaired_s", "ranks_failed_s", "left_s", "joined_s", "working_s", "home_s":
                row[name] = max(numbers(self.events, name), default=None)
        machine_seconds = sum(life.seconds(first, last) for life in lives)
        row["machine_rate"] = _ratio(sum(numbers([row], "rate")) * (last - first), machine_seconds)
        row["rate_late"] = self._rate(lives, last - (last - first) / 4, last)
        ends = (one for life in lives if life.lost == NEVER for one in life.between(first, last)[-1:])
        row["astray"] = max((one.astray for one in ends), default=None)
        row["seconds"] = last - first
        row |= {"lease_s": self._record.lease, "host_load": max(self._record.loads)}
        return {**row, **self._growth()}
