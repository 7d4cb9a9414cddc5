"""Runs ferry under load and faults, and checks what its clients saw against each promise. See check/README.md."""

import argparse
import gc
import math
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import suppress
from itertools import cycle, islice
from pathlib import Path

from rig import delay, network

from . import job
from .arrivals import endings
from .arrivals import faults as arrival_faults
from .arrivals import job as arrival_job
from .checker.history import SECOND, History, Settings
from .nemesis import faults

SOURCE = Path(__file__).resolve().parent.parent
SKIPPED = 77

SHORT_RUNS = {
    "local": [
        ["reset_connections", "pause_agent", "pause_rank", "pause_node", "kill_rank", "kill_node", "kill_agent"],
        ["pause_in_phase", "kill_in_phase", "pause_in_phase", "kill_in_phase"],
        ["wake_holder_late", "pause_under_open_access", "kill_process_group"],
        ["crash_after_tight_pause", "crash_in_still_pause"],
        ["drain_and_undo", "crash_other_holder", "trouble_in_pool", "trouble_in_save", "kill_in_access"],
        ["death_after_parking", "death_after_parking"],
    ],
    "machines": [
        ["reset_connections", "isolate_machine", "cut_one_way", "lose_etcd_member", "kill_node", "kill_machine"],
        ["pause_machine", "split_in_halves", "kill_rank", "lose_etcd", "expel_by_cut"],
        ["damage_bytes", "lose_large_packets", "damage_bytes"],
        ["leave"],
        ["leave", "trouble_in_leaving"],
    ],
}

# The requests and faults behind bugs that drawn jobs once missed. Jobs on large machines end with all but one gone.
PLAIN = {"own_log": False, "ignores_warnings": False, "lease": 1.0}


def _large(machines: int, nodes: int, *script: str, **changes) -> dict:
    changes = PLAIN | {"machines": machines, "nodes_per_launcher": nodes} | changes
    return {"script": [*script], "large_machines": True, "changes": changes}


def _usual(*script: str, **changes) -> dict:
    return {"script": [*script], "changes": PLAIN | {"restart_agents": True} | changes}


def _flat(machines: int, ranks: int) -> dict:
    return {"machines": machines, "nodes_per_launcher": 1, "ranks_per_node": ranks}


KNOWN_RUNS = [
    _large(2, 3, "pause_machine", "isolate_machine", "pause_machine"),
    _large(2, 4, "pause_machine", "cut_from_peers"),
    _large(2, 2, "black_out_network", "isolate_machine"),
    _large(3, 4, "flap_machine"),
    _large(3, 4, "expel_by_losing_large_packets"),
    _large(3, 2, "pause_machine", "cut_one_link", "suspend_job"),
    _large(4, 2, "part_machines", restart_agents=True),
    _large(3, 2, "crash_in_long_pause"),
    _usual("black_out_network", "crash_in_store_blackout", "part_machines"),
    _usual(*3 * ["crash_in_tight_pause"], machines=5, nodes_per_launcher=1, ranks_per_node=2),
    _usual(*2 * ["crash_source_of_repair"], machines=6, nodes_per_launcher=1, ranks_per_node=1, bulk_mib=256),
    _usual(*6 * ["pause_agent"], "pause_node", "drain_and_undo", "kill_node", nested_accesses=True),
    _usual("pause_after_warning", "kill_rank", "trouble_in_save", ignores_warnings=True),
    _usual(*6 * ["hold_up_failover"], **_flat(5, 2), timeout=1.5),
    _usual(*3 * ["kill_two_in_phase"], **_flat(8, 1), phase_nodes=2, mirror_width=1, exact_partial_sums=False),
    _usual("cut_off_both_holders", "black_out_for_long", **_flat(4, 2), expel=6),
    _usual("reject_machine", "reject_both_holders", "reject_everything", **_flat(4, 2)),
    _usual("reject_everything", "kill_machine", "kill_machine", **_flat(4, 2), own_log=True),
    _usual(*8 * ["lose_store_in_drain"], **_flat(6, 1)),
    _usual(*2 * ["trouble_with_slow_store"], **_flat(6, 1)),
    _usual(*2 * ["fill_all_links"], **_flat(12, 1), lanes=1, pace_us=20_000),
    _usual(*2 * ["write_in_still_pause"], "pause_node", **_flat(2, 3)),
    _large(2, 2, "pause_machine", "reject_machine", own_log=True),
    _usual(*4 * ["hold_up_failover"], **_flat(4, 2), timeout=1.5, unmirrored=True, unmirrored_input=True),
    _usual("give_up_healthy_node", "give_up_both_holders", "give_up_paused_holders", **_flat(7, 1)),
    _usual("delete_log", "kill_node", "empty_etcd", "pause_machine", "delete_log", "kill_machine", **_flat(5, 1)),
    _usual("lose_all_large_packets", *3 * ["pause_most_nodes"], **_flat(8, 1), nested_accesses=True),
    _large(3, 3, "choke_all_links", "lose_large_packets", "lose_all_large_packets"),
    _usual(*2 * ["echo_into_cut", "hold_packets", "kill_machine"], "pause_machine", **_flat(5, 2), own_clocks=True),
    _usual(*4 * ["restore_old_etcd"], **_flat(6, 1), own_clocks=True),
    _usual(*4 * ["restore_old_folder"], "kill_machine", **_flat(5, 1), own_log=True, log_in_folder=True, blocks=True),
    _large(2, 2, *3 * ["restore_old_folder"], own_log=True, log_in_folder=True, restart_agents=True, blocks=True),
    _usual(*4 * ["death_after_parking"], **_flat(8, 2)),
]
STORMS = ["storm", "crash_in_storm", "power_off_in_storm", "kill_rank_in_storm", "crash_in_storm", "crash_two_in_storm"]

# A planted bug counts as caught only by wrong data. Each has the faults that its jobs repeat, or none to draw them.
# The other plants need an order of events that only the simulator can arrange: see journal/independent-check.md.
WRONG_DATA = {"exactly-once", "flushed", "order", "own-writes", "taken-back", "ticket", "swap", "mutex", "phase"}
WRONG_DATA |= {"after-report", "sealed", "same-bits", "task-once", "save", "mixed", "conflict"}
WRONG_DATA |= {"firm-end"}  # The wrong data that follows from it needs a frozen clock, which no fault here has.
PLANTS = {
    "no_duplicate_filter": [],
    "flush_without_mirror": [],
    "fence_skips_newest_write": [],
    "no_direct_lease_check": [],
    "repair_without_filter": [],
    "guess_is_not_compared": [],
    "repair_without_receipts": ["moves_under_task"],
    "replay_ignores_tallies": ["death_after_parking"],
    "parcel_loses_place": ["death_after_parking"],
    "stale_bytes_kept": ["trouble_in_return"],
    "move_without_draining": ["trouble_in_drain"],
    "firm_seal_ends_after_failure": ["kill_rank"],
    "firm_seal_is_renewed": ["kill_rank"],
}


def tally(counts: Counter) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in counts.most_common()) or "none"


def summarise(verdicts: list[job.Verdict]) -> Counter:
    """Returns the violations by rule."""
    injected, statuses, broken = (
        sum((getattr(v, k) for v in verdicts), Counter()) for k in ("faults", "statuses", "broken")
    )
    print(f"{injected.total()} faults: {tally(injected)}")
    print(f"{statuses.total():,} calls: {tally(statuses)}")
    print(f"judged: {tally(sum((verdict.covered for verdict in verdicts), Counter()))}")
    if known := sum((verdict.known for verdict in verdicts), Counter()):
        print(f"known issues: {tally(known)}")
    print(f"violations: {tally(broken)}", flush=True)
    return broken


def run_jobs(options, build: Path, plans: list[dict], seeds: list[int] | None = None, run=job.run) -> Counter:
    added = delay.Delay(options.delay_ms, options.jitter_ms)
    if added and options.mode == "local":
        sys.exit("--delay-ms and --jitter-ms need --mode machines")
    if options.mode == "machines" and (reason := network.why_not(added)):
        print(f"Skipped: {reason}. With --mode local the check runs without partitions and etcd.")
        sys.exit(SKIPPED)
    if options.records:
        options.records.mkdir(parents=True, exist_ok=True)
    records = Path(tempfile.mkdtemp(prefix="ferry-check-", dir=options.records)).resolve()
    plans = [
        job.Plan(seed, options.mode, build.resolve(), records / f"seed-{seed}", keep=options.keep, delay=added, **plan)
        for seed, plan in enumerate(plans, options.seed)
        if not seeds or seed in seeds
    ]
    with ProcessPoolExecutor(options.jobs) as pool:
        running = {pool.submit(run, plan): plan for plan in plans}
        for future in as_completed(running):
            plan, verdict = running[future], future.result()
            outcome = f"VIOLATIONS, in {plan.directory}\n{verdict.examples}" if verdict.broken else "no violation"
            print(
                f"seed {plan.seed}: {verdict.faults.total()} faults, {verdict.statuses.total():,} calls, {outcome}",
                flush=True,
            )
    with suppress(OSError):
        records.rmdir()
    return summarise([future.result() for future in running])


def drawn(options) -> list[dict]:
    plan = {"faults": min(options.faults, options.per_job), "script": options.first}
    plan["watched_pools"] = options.watched_pools
    return [plan | {"large_machines": options.large_machines}] * max(1, math.ceil(options.faults / options.per_job))


def long_run(options) -> bool:
    return not run_jobs(options, options.build, drawn(options))


def short_run(options) -> bool:
    return not run_jobs(options, options.build, [{"script": script} for script in SHORT_RUNS[options.mode]])


def storm_run(options) -> bool:
    def plan(seed):
        on_machines = options.mode == "machines"
        changes = {"expel": 30, "restart_agents": True, "own_clocks": on_machines, "long_accesses": seed % 5 < 2}
        changes |= {"blocks": True}
        changes |= {"bulk_mib": 48} if seed % 3 == 1 else {"nested_accesses": True}
        changes |= {"own_log": on_machines and seed % 3 == 2, "fullness": 0.9 * (seed % 6 == 3)}
        changes |= {"unmirrored": False} if changes["fullness"] else {}
        script = [name for name in STORMS if on_machines or name != "power_off_in_storm"]
        return {"script": script, "large_machines": options.large_machines, "changes": changes}

    return not run_jobs(options, options.build, [plan(options.seed + i) for i in range(options.count)])


def known_run(options) -> bool:
    return not run_jobs(options, options.build, KNOWN_RUNS, options.only)


def arrivals_run(options) -> bool:
    plan = {"faults": min(options.faults, options.per_job), "script": options.first}
    plans = [plan] * max(1, math.ceil(options.faults / options.per_job))
    return not run_jobs(options, options.build, plans, run=arrival_job.run)


def heirs_run(options) -> bool:
    plans = [{"faults": options.per_job, "ending": name} for name in islice(cycle(options.endings), options.count)]
    return not run_jobs(options, options.build, plans, run=arrival_job.run)


def uneven_run(options) -> bool:
    def plan(seed):
        script = [faults.UNEVEN[(seed + i) % len(faults.UNEVEN)].__name__ for i in range(4)]
        return _usual(*script, **_flat(6 + seed % 2, 1 + (seed % 4 == 0)), blocks=True, lease=(0.5, 1.0)[seed % 5 < 3])

    return not run_jobs(options, options.build, [plan(options.seed + i) for i in range(options.count)])


def contractions_run(options) -> bool:
    from .contractions.job import run  # Nothing else needs NumPy.

    return not run_jobs(options, options.build, [{"faults": options.per_job}] * options.count, run=run)


def plants(options) -> bool:
    caught, build = {}, SOURCE / "build-plants"
    quietly = {"check": True, "stdout": subprocess.DEVNULL}
    subprocess.run(["cmake", "-S", SOURCE, "-B", build, "-G", "Ninja", "-DFERRY_PLANT=ON"], **quietly)
    subprocess.run(["cmake", "--build", build, "--target", "ferry-check"], **quietly)
    bugs = re.findall(r"^  (\w+),?$", (SOURCE / "src/base/debug/plant.h").read_text(), re.MULTILINE)
    for name in options.only or PLANTS:
        os.environ["PLANTED_BUG"] = str(bugs.index(name))
        print(f"With {name}:", flush=True)
        plans = drawn(options)
        if PLANTS[name]:
            plans = [{"script": PLANTS[name] * options.per_job}] * len(plans)
        broken = run_jobs(options, build, plans)
        caught[name] = Counter({rule: count for rule, count in broken.items() if rule in WRONG_DATA})
    for name, rules in caught.items():
        print(f"{name}: " + (f"caught by {tally(rules)}" if rules else "NOT CAUGHT"))
    return all(caught.values())


def judge(options) -> bool:
    settings = Settings(
        *(SECOND * value for value in (options.lease, options.timeout, options.expel, options.skew_ms / 1e3))
    )
    history = History.load(options.records, settings)
    verdict = job.verdict_on(history, options.jobs)
    print(f"records of {len(history.recorded)} of {len(history.ranks)} ranks, {len(history.whole)} of them whole")
    if not history.knows_faults:
        print("There is no faults.jsonl, so failed ranks, lost memory and timeouts are taken to have had a reason.")
    if verdict.broken:
        print(verdict.examples)
    return not summarise([verdict])


def parse_arguments():
    parser = argparse.ArgumentParser(prog="scripts/check", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(name, function, summary):
        sub = commands.add_parser(name, help=summary, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        sub.set_defaults(function=function)
        return sub

    long = command("long", long_run, "jobs with faults drawn from their seeds")
    short = command("short", short_run, "a fixed choice of faults, in about a minute")
    known = command("known", known_run, "the requests and faults behind known bugs, in about a quarter of an hour")
    storms = command("storms", storm_run, "jobs with many short faults at once")
    storms.add_argument("--count", type=int, default=8, help="of jobs")
    # This reaches faults that strike several nodes at once; what it adds was not measured. It is off because it changes
    # what a seed means. Use it after a change to failover. journal/independent-check.md has the check, but nothing on
    # this flag.
    storms.add_argument("--large-machines", action="store_true", help="several nodes on each")
    planted = command("plants", plants, "builds ferry with each planted bug, and expects to catch it")
    arrivals = command("arrivals", arrivals_run, "jobs whose ranks, machines and zones go and come back")
    arrivals.set_defaults(mode="machines")
    arrivals.add_argument("--faults", type=int, default=120, help="at least this many in all")
    arrivals.add_argument("--per-job", type=int, default=12, help="faults in each job")
    arrivals.add_argument("--first", nargs="+", default=[], choices=arrival_faults.BY_NAME, help="begin with these")
    heirs = command("heirs", heirs_run, "such jobs, which end with the death of all ranks")
    heirs.add_argument("--per-job", type=int, default=2, help="faults in each job before then")
    heirs.add_argument("--endings", nargs="+", default=[*endings.BY_NAME], choices=endings.BY_NAME, help="in turn")
    uneven = command("uneven", uneven_run, "faults while a slow or starved machine gives up memory, or takes it back")
    contractions = command("contractions", contractions_run, "jobs of Python ranks that call ferry.einsum")
    contractions.add_argument("--per-job", type=int, default=10, help="faults in each job")
    for sub in (heirs, uneven, contractions):
        sub.set_defaults(mode="machines")
        sub.add_argument("--count", type=int, default=6, help="of jobs")
    known.set_defaults(mode="machines")
    known.add_argument("--only", type=int, nargs="+", metavar="SEED", help="run only these of its jobs")
    for sub in (long, short, storms, planted):
        sub.add_argument("--mode", choices=SHORT_RUNS, default="machines", help="local needs no root")
    for sub in (long, short, known, storms, planted, arrivals, heirs, uneven, contractions):
        sub.add_argument("--seed", type=int, default=1, help="of the first job; the others count on")
        sub.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4), help="at a time")
        delay.add_options(sub)
        sub.add_argument("--records", type=Path, help="where to make the directory for the records")
        # For judging records again after a change to the rules; off because they are large. There is no gain to
        # measure, and no journal entry.
        sub.add_argument("--keep", action="store_true", help="keep the records of clean jobs too")
    for sub in (long, short, known, storms, arrivals, heirs, uneven, contractions):
        sub.add_argument("--build", type=Path, default=SOURCE / "build", help="the build to check")
    for sub, count in ((long, 240), (planted, 48)):
        sub.add_argument("--faults", type=int, default=count, help="at least this many in all")
        # As for `storms`, above.
        sub.add_argument("--large-machines", action="store_true", help="several nodes on each, struck together")
        # Other jobs have few watched pools that end well. It is off because the load rests in those.
        sub.add_argument("--watched-pools", action="store_true", help="watch all pools, and aim most faults at them")
        sub.add_argument("--per-job", type=int, default=12, help="faults in each job")
        sub.add_argument(
            "--first", nargs="+", default=[], choices=faults.BY_NAME, metavar="FAULT", help="begin each job with these"
        )
    planted.add_argument("--only", nargs="+", choices=PLANTS)

    judging = command("judge", judge, "checks records that were made elsewhere")
    judging.add_argument("records", type=Path, help="searched for rank-*.jsonl; may hold faults.jsonl")
    judging.add_argument("--jobs", type=int, default=min(8, len(os.sched_getaffinity(0))), help="rules at a time")
    judging.add_argument("--skew-ms", type=float, default=0, help="the most that two machines' clocks differed")
    for name, default in vars(Settings()).items():
        if name != "skew":
            judging.add_argument(
                f"--{name}", type=float, default=default / SECOND, help=f"FERRY_{name.upper()} in seconds"
            )
    return parser.parse_args()


if __name__ == "__main__":
    gc.disable()  # Histories are large and have no cycles.
    arguments = parse_arguments()
    sys.exit(0 if arguments.function(arguments) else 1)
