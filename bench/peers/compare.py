"""Runs the programs that scripts/compare built, alternately, and prints each figure's ratio to the best peer's."""

import argparse
import collections
import contextlib
import json
import os
import pathlib
import re
import subprocess
import sys
import time

import tables
from rows import AGENT, ARMCI, DEFAULT_ROWS, HALCYONS, PEERS, PROGRESS_RANKS, QUICK_ROWS, ROWS

HERE = pathlib.Path(__file__).resolve().parent
PROGRAMS = HERE.parents[1] / "build/bin"
CORES = len(os.sched_getaffinity(0))
TASKS_PER_SECOND = 100_000  # Halcyon runs a fixed number of tasks, so this turns --seconds into tasks.
LIMIT_SECONDS = 120
CONTENDER = 0.75  # A peer is run again only if it came this close to the best peer, on some figure.


def processes_per_node(row, runtime):
    """None if the runtime cannot run this row. Every runtime has the same cores, so MPI-PR's progress ranks take
    idle ones or else replace computing ranks. Only where ranks outnumber cores anyway does one come on top."""
    progress, cores = PROGRESS_RANKS.get(runtime, 0), CORES // row.nodes
    if row.per_node > cores:
        return row.per_node + progress if progress <= 1 else None
    processes = min(row.per_node + progress, cores)
    return processes if processes >= 2 * progress else None


def command(work, row, runtime, seed, seconds):
    """What to run, and what to add to the environment."""
    environment, per_node = {}, processes_per_node(row, runtime)
    if runtime in ARMCI:
        name, *arguments = row.arguments
        library = "mpi-pr" if runtime in PROGRESS_RANKS else runtime
        program = [work / f"{name}-{library}", *arguments, "--seconds", seconds]
    else:
        tasks = int(seconds * TASKS_PER_SECOND)
        program = [PROGRAMS / "halcyon", *HALCYONS[runtime].options(), "--mib-per-rank", row.mib_per_rank]
        program += ["--tasks", tasks, "--iterations", 1]
        environment |= HALCYONS[runtime].settings
    if row.compute_us:
        program += ["--compute-us", row.compute_us]
    if runtime == "openmpi":
        environment["ARMCI_RMA_ATOMICITY"] = "0"
    if runtime in PROGRESS_RANKS:
        environment["GA_NUM_PROGRESS_RANKS_PER_NODE"] = str(PROGRESS_RANKS[runtime])
    if row.nodes * per_node >= CORES * (1 - row.taken_share):
        environment["OMPI_MCA_mpi_yield_when_idle"] = "1"
    mpi = "mpich" if runtime == "mpich" else "openmpi"
    launcher = [HERE / "emulate-nodes", mpi, row.nodes, per_node]
    if row.loopback_mbit:
        launcher = [HERE / "capped-loopback", row.loopback_mbit, PROGRAMS / "ferry", "run", f"--nodes={row.nodes}",
                    f"--ranks-per-node={per_node}", "--"]
    elif runtime in HALCYONS:
        launcher += ["env", f"LD_PRELOAD={work}/under_mpi.so"]
    return [str(word) for word in (*launcher, *program, "--seed", seed)], environment


def parse(text):
    return {key: float(value) for key, value in re.findall(r"(\w+)=([0-9.]+)(?!\S)", text)}


def run(words, environment, log):
    """The figures of one run, or None unless it verified. Peers sometimes hang after their last line."""
    with open(log, "w") as output:
        job = subprocess.Popen(words, env=os.environ | environment, stdin=subprocess.DEVNULL, stdout=output,
                               stderr=subprocess.STDOUT)
    deadline = time.monotonic() + LIMIT_SECONDS
    try:
        while job.poll() is None and time.monotonic() < deadline:
            time.sleep(0.05)
            if "verified=" in log.read_text():
                deadline = min(deadline, time.monotonic() + 3)
    finally:
        job.kill()  # Its namespaces, and all in them, go with it.
        job.wait()
    text = log.read_text()
    return parse(text) if "verified=yes" in text else None


def floor_of(row, halcyon, figures):
    """The least CPU that an operation could take, with that run's cache hits and bytes on the wire."""
    job = [row.nodes, row.per_node, halcyon.copies, row.mib_per_rank, halcyon.zipf, int(halcyon.full_precision),
           figures["cache_hit_rate"], figures["wire_kib_per_op"]]
    floor = parse(subprocess.check_output([PROGRAMS / "floor", "halcyon", *map(str, job)], text=True))
    return floor | {"floor_cpu_us_per_op": floor["floor_cpu_us_per_op"] + row.compute_us / 3}


def run_agent(seconds, log):
    with open(log, "w") as output:
        status = subprocess.call([PROGRAMS / "ferry", "bench", "agent", "--json", f"--seconds={seconds}"], stdout=output)
    if status != 0:
        return None
    jobs = json.loads(log.read_text()).values()
    return {name: figure["value"] for job in jobs for name, figure in job["figures"].items()}


@contextlib.contextmanager
def taking(cores):
    """Another program, which keeps that many cores busy."""
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(cores)]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


def is_outclassed(peer, row, runs):
    if peer not in PEERS or not runs[peer]:
        return False
    for figure in row.figures:
        values = tables.medians(runs, figure)
        if tables.ratio(values[peer], values[tables.best_of(PEERS, values, figure)], figure) >= CONTENDER:
            return False
    return True


def is_wanted(runtime, row, options):
    if options.only:
        return runtime in options.only.split(",")
    return not options.quick or runtime not in PEERS or runtime in row.rivals


def read_options():
    parser = argparse.ArgumentParser(prog="scripts/compare", description=__doc__)
    parser.add_argument("work", type=pathlib.Path)
    parser.add_argument("rows", nargs="*", help=f"of {', '.join(ROWS)}; by default all but hot")
    # Saves time, which was not measured. It is off because one round does not show the noise. Use it for a first look
    # after a change. journal/against-peers.md has the results of full runs.
    parser.add_argument("--quick", action="store_true",
                        help=f"one round against the peers that have been the best, by default of {', '.join(QUICK_ROWS)}")
    parser.add_argument("--rounds", type=int, help="3 by default")
    parser.add_argument("--first-seed", type=int, default=1, help="each further round takes the next")
    parser.add_argument("--seconds", type=float, default=2, help="measured in each run, after 1 s of warm-up")
    parser.add_argument("--only", help=f"some of {','.join((*ARMCI, *HALCYONS))}")
    options = parser.parse_intermixed_args()
    options.rows = options.rows or (QUICK_ROWS if options.quick else DEFAULT_ROWS)
    options.rounds = options.rounds or (1 if options.quick else 3)
    if unknown := set(options.rows) - set(ROWS):
        parser.error(f"no such row: {', '.join(unknown)}")
    return options


def main():
    options = read_options()
    rows = {name: ROWS[name] for name in options.rows}
    logs = options.work / "compare-runs"
    logs.mkdir(exist_ok=True)
    results = {name: collections.defaultdict(list) for name in rows}
    failed = []
    for seed in range(options.first_seed, options.first_seed + options.rounds):
        for name, row in rows.items():
            start = time.monotonic()
            for runtime in row.runtimes:
                if not is_wanted(runtime, row, options) or not processes_per_node(row, runtime):
                    continue
                if is_outclassed(runtime, row, results[name]):
                    continue
                log = logs / f"{name}-{runtime}-{seed}.log"
                with taking(int(CORES * row.taken_share)):
                    if runtime == AGENT:
                        figures = run_agent(options.seconds, log)
                    else:
                        figures = run(*command(options.work, row, runtime, seed, options.seconds), log)
                if figures and runtime in HALCYONS and runtime not in row.references:
                    figures |= floor_of(row, HALCYONS[runtime], figures)
                if figures:
                    results[name][runtime].append(figures)
                else:
                    failed.append((runtime, log))
            print(f"seed {seed}, {name}: {time.monotonic() - start:.0f} s", file=sys.stderr, flush=True)
    (logs / "results.json").write_text(json.dumps(results, indent=1))

    print(f"Every runtime had {CORES} cores. 'ferry' is our libarmci; 'halcyon' and its variants are mirrored.")
    for runtime, log in failed:
        print(f"{runtime} did not verify: {log}")
    tables.print_tables(rows, results, options.rounds)
    return any(runtime not in PEERS for runtime, _ in failed)


if __name__ == "__main__":
    sys.exit(main())
