"""Runs the programs that scripts/compare built, alternately, and prints each figure's ratio to the best peer's."""

import argparse
import collections
import dataclasses
import json
import os
import pathlib
import re
import statistics
import subprocess
import sys
import time

HERE = pathlib.Path(__file__).resolve().parent
HALCYON = HERE.parents[1] / "build/bin/halcyon"
CORES = len(os.sched_getaffinity(0))
PEERS = ("openmpi", "mpich", "mpi-pr", "classic")
ARMCI = ("ferry", *PEERS)  # The runtimes of armci_bench. Any other name is a way to run halcyon.
HALCYON_OPTIONS = {"halcyon": [], "uniform": ["--zipf", "0"], "uniform-no-mirror": ["--zipf", "0", "--no-mirror"]}
TASKS_PER_SECOND = 100_000  # Halcyon runs a fixed number of tasks, so this turns --seconds into tasks.
LIMIT_SECONDS = 120


@dataclasses.dataclass
class Row:
    nodes: int
    per_node: int
    arguments: list
    runtimes: tuple
    figures: tuple = ("ops_per_s",)
    references: tuple = PEERS  # The others are compared with the best of these.


LATENCIES = tuple(f"{where}_idle_get{size}_p50_us" for where in ("same", "cross") for size in ("8", "64k"))
ROWS = {
    "4x4": Row(4, 4, ["halcyon"], ("halcyon", *ARMCI)),
    "4x4-200us": Row(4, 4, ["halcyon", "--compute-us", "200"], ARMCI),
    "16x16": Row(16, 16, ["halcyon"], ("halcyon", *ARMCI)),
    "uniform": Row(4, 4, [], ("uniform", "uniform-no-mirror"), references=("uniform-no-mirror",)),
    "small": Row(4, 4, ["small"], ARMCI),
    "latency": Row(2, 2, ["latency"], ARMCI, LATENCIES),
    "hot": Row(4, 4, ["hot"], ARMCI, ("ops_per_s", "slowest_rank_ops_per_s")),
}
DEFAULT_ROWS = [name for name in ROWS if name != "hot"]


def command(work, row, runtime, seed, seconds):
    """What to run, and what to add to the environment."""
    environment, per_node = {}, row.per_node
    if runtime in ARMCI:
        program = [work / f"bench-{runtime}", *row.arguments, "--seconds", seconds]
    else:
        tasks = int(seconds * TASKS_PER_SECOND)
        program = ["env", f"LD_PRELOAD={work}/under_mpi.so", HALCYON, *HALCYON_OPTIONS[runtime]]
        program += ["--tasks", tasks, "--iterations", 1]
    if runtime == "openmpi":
        environment["ARMCI_RMA_ATOMICITY"] = "0"
    if runtime == "mpi-pr":  # Its progress ranks come on top. Two are faster than one, but they spin.
        progress = 2 if row.nodes * (per_node + 2) <= CORES else 1
        environment["GA_NUM_PROGRESS_RANKS_PER_NODE"] = str(progress)
        per_node += progress
    if row.nodes * per_node >= CORES:
        environment["OMPI_MCA_mpi_yield_when_idle"] = "1"
    mpi = "mpich" if runtime == "mpich" else "openmpi"
    words = [HERE / "emulate-nodes", mpi, row.nodes, per_node, *program, "--seed", seed]
    return [str(word) for word in words], environment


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


def is_outclassed(peer, row, results):
    """Whether a peer has been so far behind another that running it again could not change who is best."""
    if peer not in PEERS or row.figures != ("ops_per_s",) or not results[peer]:
        return False
    fastest = {name: max((figures["ops_per_s"] for figures in results[name]), default=0) for name in PEERS}
    return 4 * fastest[peer] < max(fastest.values())


def print_table(rows, results, rounds):
    print(f"\n{'row':10} {'figure':28} {'runtime':18} {'median':>10} {'worst':>10}  ratio (above 1 is better)")
    for name in rows:
        row = ROWS[name]
        for figure in row.figures:
            is_time = figure.endswith("_us")
            best, worst = (min, max) if is_time else (max, min)
            values = {runtime: [figures[figure] for figures in results[name][runtime]] for runtime in row.runtimes}
            medians = {runtime: statistics.median(runs) for runtime, runs in values.items() if runs}
            reference = best((r for r in row.references if r in medians), key=medians.get, default=None)
            for runtime, median in medians.items():
                notes = []
                if reference and runtime not in row.references:
                    ratio = medians[reference] / median if is_time else median / medians[reference]
                    notes.append(f"{ratio:.2f} x {reference}")
                if runtime not in ARMCI:
                    cpu = statistics.median(figures["cpu_us_per_op"] for figures in results[name][runtime])
                    notes.append(f"{cpu:.1f} us of CPU per operation")
                if len(values[runtime]) < rounds:
                    notes.append(f"{len(values[runtime])} of {rounds} rounds")
                digits = 2 if is_time else 0
                print(f"{name:10} {figure:28} {runtime:18} {median:10.{digits}f} {worst(values[runtime]):10.{digits}f}"
                      f"  {'; '.join(notes)}".rstrip())


def main():
    parser = argparse.ArgumentParser(prog="scripts/compare", description=__doc__)
    parser.add_argument("work", type=pathlib.Path)
    parser.add_argument("rows", nargs="*", help=f"of {', '.join(ROWS)}; by default all but hot")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1, help="each further round takes the next")
    parser.add_argument("--seconds", type=float, default=2, help="measured in each run, after 1 s of warm-up")
    parser.add_argument("--only", help=f"some of {','.join((*ARMCI, *HALCYON_OPTIONS))}")
    options = parser.parse_intermixed_args()
    rows = options.rows or DEFAULT_ROWS
    if unknown := set(rows) - set(ROWS):
        parser.error(f"no such row: {', '.join(unknown)}")

    logs = options.work / "compare-runs"
    logs.mkdir(exist_ok=True)
    results = {name: collections.defaultdict(list) for name in rows}
    failed = []
    for seed in range(options.first_seed, options.first_seed + options.rounds):
        for name in rows:
            row, start = ROWS[name], time.monotonic()
            for runtime in row.runtimes:
                if options.only and runtime not in options.only.split(","):
                    continue
                if is_outclassed(runtime, row, results[name]):
                    continue
                log = logs / f"{name}-{runtime}-{seed}.log"
                if figures := run(*command(options.work, row, runtime, seed, options.seconds), log):
                    results[name][runtime].append(figures)
                else:
                    failed.append((runtime, log))
            print(f"seed {seed}, {name}: {time.monotonic() - start:.0f} s", file=sys.stderr, flush=True)
    (logs / "results.json").write_text(json.dumps(results, indent=1))

    floor = parse(subprocess.check_output(options.work / "floor", text=True))
    print(f"The floor is {floor['halcyon_floor_cpu_us_per_op']} us of CPU per mirrored operation.")
    print("'ferry' is armci_bench on our libarmci; 'halcyon' and 'uniform' are halcyon, mirrored.")
    for runtime, log in failed:
        print(f"{runtime} did not verify: {log}")
    print_table(rows, results, options.rounds)
    return any(runtime not in PEERS for runtime, _ in failed)


if __name__ == "__main__":
    sys.exit(main())
