"""Prints figures, and keeps them."""

import json
import textwrap
from pathlib import Path
from statistics import median

from .figures import Figures
from .record import Record
from .tables import Row, table, text_of

_EVENT_COLUMNS = """at_s event stall_s floor_s lost_mib noticed_s repaired_s work_lost_s ranks_failed_s left_s joined_s
working_s home_s rate_after""".split()
_HIGHER_IS_BETTER = ("rate", "share_%", "machine_rate")
_COMPARED = """rate machine_rate share_% stall_s floor_s work_lost_s ranks_failed_s left_s joined_s working_s home_s
failovers failed_over expelled dials timeouts host_load""".split()


def _pairs(title: str, row: Row) -> str:
    pairs = " ".join(f"{name}={text_of(value)}" for name, value in row.items() if value is not None)
    return textwrap.fill(f"{title}: {pairs}", 120, subsequent_indent="  ")


def one_run(figures: Figures) -> str:
    parts = [table(figures.machines, list(figures.machines[0])), table(figures.events, _EVENT_COLUMNS)]
    parts += [figures.timeline]
    parts += [_pairs("halcyon", figures.program) if figures.program else "", _pairs("job", figures.job)]
    return "\n\n".join(filter(None, parts))


def by_turns(runs: dict[str, list[Figures]]) -> str:
    """Each build's medians, with the worst in brackets."""
    rows = []
    for build, some in runs.items():
        row: Row = {"build": build, "failed": f"{sum(bool(figures.failures) for figures in some)} of {len(some)}"}
        for name in _COMPARED:
            if values := [value for figures in some if isinstance(value := figures.job.get(name), int | float)]:
                worst = (min if name in _HIGHER_IS_BETTER else max)(values)
                row[name] = f"{text_of(median(values))} ({text_of(worst)})"
        rows.append(row)
    return table(rows, ["build", "failed", *_COMPARED])


def log_of(record: Record) -> list[str]:
    """What was printed and what was done, by the seconds since the work began."""
    zero = min(record.began, record.ended)
    lines = [(at, f"machine {machine}: {line}") for at, machine, line in record.output]
    lines += [(at, f"rig: {event}") for at, event in record.events]
    return [f"{at - zero:8.2f} {line}" for at, line in sorted(lines, key=lambda line: line[0])]


def keep(record: Record, figures: Figures, stem: Path) -> None:
    zero = min(record.began, record.ended)
    samples = [
        {"machine": life.machine, **sample._asdict(), "at": round(sample.at - zero, 3)}
        for life in record.lives
        for sample in life.samples
    ]
    kept = {name: getattr(figures, name) for name in ("job", "program", "machines", "events", "failures")}
    Path(f"{stem}.json").write_text(json.dumps(kept | {"samples": samples}) + "\n")
    Path(f"{stem}.log").write_text("".join(f"{line}\n" for line in log_of(record)))
