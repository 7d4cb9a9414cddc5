"""Runs a job of ferry on machines that are namespaces of this one, behind capped links. See rig/README.md."""

import argparse
import operator
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from . import delay, report, schedule
from .figures import Figures
from .job import Job, Setup
from .network import MOST_MACHINES, Link, why_not
from .play import Player

SKIPPED = 77
_EXPECTATION = re.compile(r"([\w%]+) *(<=|>=|==|<|>) *(-?\d*\.?\d+)")
_RELATIONS = {"<=": operator.le, ">=": operator.ge, "==": operator.eq, "<": operator.lt, ">": operator.gt}


def count(text: str) -> int:
    if int(text) < 1:
        raise ValueError
    return int(text)


def positive(text: str) -> float:
    if not 0 < float(text) < 1e9:
        raise ValueError
    return float(text)


def _parser() -> argparse.ArgumentParser:
    kinds = "What can happen to a machine:\n" + "\n".join(f"  {k:16}{text}" for k, text in schedule.KINDS.items())
    parser = argparse.ArgumentParser(
        "scripts/rig", description=__doc__, epilog=kinds, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", nargs="*", help="after --, with its arguments (halcyon --seconds 10)")
    add = parser.add_argument_group("the job").add_argument
    add("--build", action="append", type=Path, metavar="DIR", help="a build or a prefix (build); several take turns")
    add("--machines", default="8", metavar="N|FIRST..MOST", help="(8)")
    add("--nodes", type=count, default=1, help="on each machine (1)")
    add("--ranks-per-node", type=count, default=2, help="(2)")
    add("--cores", type=count, default=0, help="give each machine so many cores; otherwise they share all")
    add("--zones", type=count, default=1, help="machine I is in zone zJ, where J is I modulo this (1)")
    # Keeps the log's own failover out of a loss's figures; that gain was not measured. It is off because most jobs keep
    # their own log. Use it to stand for a site that has an etcd. See journal/rig.md.
    add("--etcd", action="store_true", help="keep the log in an etcd outside the machines")
    # Tries the slower way to rejoin; there is no gain to measure. It is off because a rebooted machine keeps its
    # address. Use it to stand for spot machines. See journal/machines-that-come-and-go.md.
    add("--new-addresses", action="store_true", help="a machine has another address after each boot, as in a cloud")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="in the job's environment")
    add("--pass", action="append", default=[], dest="options", metavar="OPTION", help="as in --pass=--zone={zone}")
    links = parser.add_argument_group("the links")
    delay.add_options(links)
    add = links.add_argument
    add("--mbit", default="500", metavar="A,B,...", help="each way; the machines take these in turn (500)")
    add("--queue-ms", type=positive, default=20, help="how much a link holds before it drops (20)")
    add("--queue-packets", type=count, default=0, help="or how many packets, whatever their sizes")
    add("--packet-cost", type=count, default=0, metavar="BYTES", help="a packet takes as long as so many bytes more")
    add("--mtu", type=count, default=9000, help="(9000)")
    add = parser.add_argument_group("the schedule").add_argument
    add("--at", action="append", default=[], metavar="SECONDS:KIND:MACHINES", help="as in 5:cut:3, 9:arrive:4-7,z1")
    add("--wander", action="append", default=[], metavar="SECONDS:KIND:SPELLS", help="as in 5:link=50:6")
    add("--losses", type=count, default=0, help="draw so many, each with an arrival and once all has two copies")
    add("--kinds", default="warn,cut", help="of those losses, in turn (warn,cut)")
    add("--gap", type=positive, default=3, help="mean seconds from an arrival to the next loss (3)")
    add("--down", type=positive, default=2, help="mean seconds from a loss to its arrival (2)")
    add("--seed", type=int, default=1, help="(1)")
    add("--grace", type=positive, default=30, help="seconds from a warning until the power goes (30)")
    add("--begins", metavar="REGEX", help="the line from which time counts (Halcyon's work, or all nodes being up)")
    add = parser.add_argument_group("the results").add_argument
    add("--repeat", type=count, default=1, help="runs of each build (1)")
    # Gives the rate to compare with. It is off because it doubles the time. Use it with many losses, which leave no
    # calm to measure. See journal/rig.md.
    add("--control", action="store_true", help="also run each build without the schedule")
    add("--expect", action="append", default=[], metavar="'stall_s<5'", help="fail unless the job's figure is so")
    add("--out", type=Path, metavar="DIR", help="keep each run's output, figures and samples there")
    add("--timeout", type=positive, help="seconds for a run (300, and three times the schedule)")
    return parser


def _programs(build: Path) -> Path:
    for folder in build / "bin", build:
        if (folder / "ferry").is_file():
            return folder.resolve()
    raise ValueError(f"there is no bin/ferry in {build}")


def _setup(options: argparse.Namespace) -> Setup:
    machines = re.fullmatch(r"(?:([1-9]\d*)\.\.)?(\d+)", options.machines.strip())
    if not machines or not max(2, int(machines[1] or 0)) <= int(machines[2]) <= MOST_MACHINES:
        raise ValueError(f"--machines takes a number from 2 to {MOST_MACHINES}, or a range such as 4..8")
    try:
        speeds = [positive(word) for word in options.mbit.split(",")]
    except ValueError:
        raise ValueError("--mbit takes numbers above 0 without a unit, such as 500 or 300,700") from None
    if not all("=" in setting for setting in options.set):
        raise ValueError("--set takes NAME=VALUE")
    added = delay.Delay(options.delay_ms, options.jitter_ms)
    if not 576 <= options.mtu <= (delay.LARGEST_MTU if added else 65535):
        raise ValueError(f"--mtu takes 576 to 65535, or with a delay to {delay.LARGEST_MTU}")
    if options.packet_cost > options.mtu // 2:
        raise ValueError("--packet-cost takes at most half of --mtu")  # A packet must fit a burst.
    packets = options.mtu, options.packet_cost, options.queue_packets
    links = [Link.holding(options.queue_ms / 1e3, mbit, *packets) for mbit in speeds]
    setup = Setup(
        Path(),
        options.program or ["halcyon", "--seconds", "10"],
        [links[machine % len(links)] for machine in range(int(machines[2]))],
        int(machines[1] or 0),
        delay=added,
        new_addresses=options.new_addresses,
        settings=dict(setting.split("=", 1) for setting in options.set),
        **{name: getattr(options, name) for name in "nodes ranks_per_node mtu zones cores etcd options".split()},
    )
    if setup.is_halcyon and "--trace" not in setup.program:
        setup.program.append("--trace")
    return setup


def _events(options: argparse.Namespace, setup: Setup) -> list[schedule.Event]:
    kinds = options.kinds.replace(" ", "").split(",")
    if not set(kinds) <= set(schedule.LOSSES):
        raise ValueError(f"--kinds takes some of {','.join(schedule.LOSSES)}")
    events = [schedule.given(text, setup) for text in options.at]
    events += [event for text in options.wander for event in schedule.wandering(text, setup, options.seed)]
    events += schedule.drawn(setup, options.seed, options.losses, kinds, options.gap, options.down)
    return schedule.in_order(events, setup)


def _unmet(expectations: list[str], figures: Figures) -> Iterator[str]:
    for text in expectations:
        name, relation, limit = _EXPECTATION.findall(text)[0]
        value = (figures.program | figures.job).get(name)
        if not isinstance(value, int | float):
            yield f"expected {text}, but the run has no figure named {name}"
        elif not _RELATIONS[relation](value, float(limit)):
            yield f"expected {text}, but it was {value:g}"


def _run(options: argparse.Namespace, setup: Setup, events: list[schedule.Event], name: str) -> Figures:
    begins = options.begins or (r"^halcyon: node=\d+ phase=work" if setup.is_halcyon else None)
    timeout = options.timeout or 300 + 3 * max((event.at for event in events), default=0)
    with Job(setup) as job:
        record = Player(job, events, begins, options.grace).play(timeout)
    figures = Figures(record)
    figures.failures += _unmet(options.expect if events or not options.control else [], figures)
    if options.out:
        report.keep(record, figures, options.out / name)
    if figures.failures or not setup.is_halcyon:
        print(*(line for line in report.log_of(record) if not re.search("halcyon: (node|rank)=", line)), sep="\n")
    print(report.one_run(figures), *(f"FAILED: {failure}" for failure in figures.failures), sep="\n", flush=True)
    return figures


def main() -> int:
    parser = _parser()
    options = parser.parse_args()
    try:
        setup = _setup(options)
        events = _events(options, setup)
        builds = {str(build): _programs(build) for build in options.build or [Path(__file__).parents[1] / "build"]}
        if not all(_EXPECTATION.fullmatch(text.strip()) for text in options.expect):
            raise ValueError("--expect takes a figure, one of < <= == >= >, and a number, such as 'stall_s<5'")
        re.compile(options.begins or "")
        if options.out:
            options.out.mkdir(parents=True, exist_ok=True)
            if any(options.out.glob("run-*")):
                raise ValueError(f"{options.out} holds earlier runs")
    except (ValueError, OSError, re.error) as error:
        parser.error(str(error))
    if reason := why_not(setup.delay):
        print(f"Skipped: {reason}.")
        return SKIPPED
    variants = {build: (replace(setup, programs=programs), events) for build, programs in builds.items()}
    if options.control:
        variants |= {f"{build}, undisturbed": (one, []) for build, (one, _) in variants.items()}
    runs: dict[str, list[Figures]] = {name: [] for name in variants}
    for turn in range(1, options.repeat + 1):
        for number, (name, variant) in enumerate(variants.items(), 1):
            print(f"\n== {name}, run {turn}\n", flush=True)
            runs[name].append(_run(options, *variant, f"run-{turn}-of-{number}"))
    if options.repeat * len(variants) > 1:
        print("\n== medians (worst)\n", report.by_turns(runs), sep="\n")
    return any(figures.failures for some in runs.values() for figures in some)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # All that it has made ends with it.
    try:
        sys.exit(main())
    except (RuntimeError, subprocess.CalledProcessError) as error:
        sys.exit(f"rig: {error} {getattr(error, 'stderr', '')}")
