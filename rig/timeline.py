"""Where the time of a run of Halcyon went, from the line that each rank prints under --trace. See README.md."""

import math
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from statistics import median

from .tables import Row, table

Rank = dict[str, float]

PHASES = "start", "allocate", "fill", "save", "clear", "tasks", "drain", "fold", "check"
USES = {
    "computing": ["compute"],
    "sending": ["start_gets", "accumulate"],
    "waiting": ["gets", "fence", "claim", "others", "collective"],
}
REQUESTS = "get", "accumulate", "claim", "fence"
_JUDGED_PHASES = "fill", "tasks", "check"  # Those in which a rank's own part is more than a collective call.
_LAST_SHOWN = 3


@dataclass
class Machine:
    number: int
    launched: float  # By its own monotonic clock, as are its ranks' moments.
    ranks: list[Rank]
    facts: Row  # Of its link and its cores, while the tasks ran.

    def moment(self, name: str) -> float:
        """When its last rank got there, counted from the end of the allocation.

        Clocks differ, and that collective ends on all machines at about the same time, since the links are still idle.
        """
        return max(rank[name] for rank in self.ranks) - self.zero

    @property
    def zero(self) -> float:
        return min(rank["allocate_done"] for rank in self.ranks)


def ranks_in(lines: Iterable[str]) -> list[Rank]:
    """Without newcomers, which have missed the allocation."""
    ours = (line for line in lines if line.startswith("halcyon: rank=") and "allocate_done=" in line)
    return [{name: float(text) for name, text in re.findall(r"(\w+)=(-?[\d.]+)", line)} for line in ours]


def _percent(machines: Sequence[Machine], *names: str) -> float:
    ranks = [rank for machine in machines for rank in machine.ranks]
    return 100 * sum(rank[name] for rank in ranks for name in names) / max(sum(r["in_pools"] for r in ranks), 1e-9)


def _in_order(machines: list[Machine], phase: str) -> list[Machine]:
    return sorted(machines, key=lambda machine: machine.moment(f"{phase}_done"))


def phases(machines: list[Machine]) -> list[Row]:
    first_launch = min(machine.launched - machine.zero for machine in machines)
    rows: list[Row] = []
    for phase in PHASES:
        if not all(f"{phase}_done" in rank for machine in machines for rank in machine.ranks):
            continue
        began = min(rank[f"{phase}_from"] - machine.zero for machine in machines for rank in machine.ranks)
        in_order = _in_order(machines, phase)
        ends = [machine.moment(f"{phase}_done") - first_launch for machine in in_order]
        half, most, last = (ends[math.ceil(share * len(ends)) - 1] for share in (0.5, 0.9, 1))
        times = {"began_s": 0 if phase == "start" else began - first_launch, "half_s": half, "90%_s": most}
        times |= {"all_s": last, "tail_s": last - most}
        rows.append({"phase": phase, **{name: f"{s:.3f}" for name, s in times.items()}, "last": in_order[-1].number})
    return rows


def length_of(phase: str, machines: list[Machine]) -> float | None:
    """From when the first rank began it until the last had finished."""
    timed = [machine for machine in machines if machine.ranks]
    rows = phases(timed) if timed else []
    return next((float(f"{row['all_s']}") - float(f"{row['began_s']}") for row in rows if row["phase"] == phase), None)


def requests(figures: Row) -> list[Row]:
    return [
        {"request": name, "typical_us": figures.get(f"{name}_p50_us"), "slowest_1%_us": figures.get(f"{name}_p99_us")}
        for name in REQUESTS
    ]


def shares(machines: list[Machine]) -> list[Row]:
    rows: list[Row] = []
    for kind, uses in USES.items():
        parts = ", ".join(f"{use} {_percent(machines, f'in_{use}'):.1f}" for use in uses)
        rows.append({"ranks_were": kind, "%": _percent(machines, *(f"in_{use}" for use in uses)), "of_which": parts})
    rest = 100 - _percent(machines, *(f"in_{use}" for uses in USES.values() for use in uses))
    return [*rows, {"ranks_were": "untimed", "%": rest}]


def _traits(machine: Machine) -> Row:
    row = machine.facts | {"tasks": sum(rank["tasks"] for rank in machine.ranks)}
    row["no_core_%"] = _percent([machine], "without_core")
    row |= {f"{kind}_%": _percent([machine], *(f"in_{use}" for use in USES[kind])) for kind in ("computing", "sending")}
    return row | {f"{use}_%": _percent([machine], f"in_{use}") for use in USES["waiting"][:-1]}


def last_machines(machines: list[Machine]) -> list[Row]:
    """The median of each column, and then the machines that ended a phase last, with how long after half of all."""
    traits = {machine.number: _traits(machine) for machine in machines}
    usual: Row = {"last_in": "(median)", "machine": None, "late_s": None}
    for name in traits[machines[0].number]:
        values = [value for row in traits.values() if isinstance(value := row[name], int | float)]
        usual[name] = median(values) if values else None
    rows = [usual]
    for phase in _JUDGED_PHASES:
        in_order, done = _in_order(machines, phase), f"{phase}_done"
        half = in_order[(len(in_order) - 1) // 2].moment(done)
        for machine in in_order[::-1][: min(_LAST_SHOWN, math.ceil(len(machines) / 10))]:
            late = f"{machine.moment(done) - half:.3f}"
            rows.append({"last_in": phase, "machine": machine.number, "late_s": late, **traits[machine.number]})
    return rows


def describe(machines: list[Machine], figures: Row) -> str:
    """Empty if no rank has given its times. `figures` are those of Halcyon's result."""
    timed = [machine for machine in machines if machine.ranks]
    if not timed:
        return ""
    parts = [table(rows, list(rows[0])) for rows in (phases(timed), requests(figures), shares(timed))]
    last = last_machines(timed)
    parts.append(table(last, list(last[0])))
    if missing := [str(machine.number) for machine in machines if not machine.ranks]:
        parts.append(f"Left out, since none of their ranks lasted from the start to the end: {', '.join(missing)}.")
    return "\n\n".join(parts)
