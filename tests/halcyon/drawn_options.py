"""Runs Halcyon on delayed links, with all its options and the machines drawn from each seed. Every job must verify.

From the repository's root: python3 -m tests.halcyon.drawn_options build/bin 1..200 --jobs 4
"""

import argparse
import random
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.delay import Delay
from rig.job import Job, Setup
from rig.network import Link, why_not
from rig.processes import scratch

SKIPPED = 77
BLOCKS_OF_A_JOB = 6000  # About so many are got or added, whatever a task's size.


def draw_options(dice, folder):
    """Each option's value. True stands for a flag that is given, and None for an option that is left out."""

    def among(*values):
        return dice.choice(values)

    gets = among(None, None, 1, 3, dice.randint(1, 32), dice.randint(33, 64))
    iterations, seconds, save = among(None, 2, 3), among(None, None, 0.001, 0.05, 0.4), among(None, None, folder)
    most_tasks = BLOCKS_OF_A_JOB // ((gets or 2) + 1) // (iterations or 1)
    tasks = among(dice.randint(1, 40), most_tasks, dice.randint(most_tasks // 2, most_tasks))
    return {
        "--seed": among(None, dice.getrandbits(64), dice.getrandbits(8)),
        "--mib-per-rank": among(0.0625, 1, 4, round(dice.uniform(0.1, 4), 2)),
        "--tasks": among(tasks, None) if seconds else tasks,
        "--seconds": seconds,
        "--iterations": iterations,
        "--zipf": among(None, 0, 4, round(dice.uniform(0, 2), 2)),
        "--gets-per-task": gets,
        "--compute-us": among(None, None, 0, dice.randint(1, 1000)),
        "--prefetch": among(None, None, 0, 1, 16, dice.randint(0, 16)),
        "--run-ahead": among(None, None, 0, 1, dice.randint(2, 8), 1024),
        "--hot": among(None, "none", "phase"),
        "--no-mirror": among(None, None, True),
        "--no-cache": among(None, True),
        "--full-precision": among(None, None, True),
        "--pack-input": True if tasks % 3 == 0 else None,
        "--save": save,
        "--resume": save and among(None, True),
        "--trace": among(None, True),
        "--report-each": True if tasks % 5 == 0 else None,
    }


def draw_machines(dice, programs):
    mtu = dice.choice([1500, 9000, 60000])
    links = [Link.holding(0.02, dice.choice([200, 500, 1000]), mtu) for _ in range(dice.randint(2, 6))]
    setup = Setup(programs, [], links, nodes=dice.choice([1, 1, 2]), ranks_per_node=dice.randint(1, 2), mtu=mtu)
    setup.delay = Delay(dice.choice([0.2, 1, 3]), dice.choice([0, 1, 5, 20]))
    setup.settings = dice.choice([{}, {"FERRY_CACHE": "0B"}])  # Then every get of a sealed block travels.
    setup.one_kernel = True
    return setup


def words_of(options):
    given = {name: value for name, value in options.items() if value is not None}
    return [name if value is True else f"{name}={value}" for name, value in given.items()]


def complaint_about(programs, seed):
    dice = random.Random(seed)
    with scratch("/tmp") as folder:
        setup, options = draw_machines(dice, programs), draw_options(dice, folder / "save")
        jobs = [options]
        if options["--resume"]:  # An earlier job has done one iteration, with other options where it may.
            same = {name: options[name] for name in ("--seed", "--mib-per-rank", "--save")}
            earlier = draw_options(dice, None) | same
            jobs = [earlier | {"--iterations": 1}, options | {"--iterations": options["--iterations"] or 2}]
        for one in jobs:
            setup.program = ["halcyon", *words_of(one)]
            with Job(setup) as job:
                job.start()
                statuses, output = job.wait(240), job.output()
            reports = 1 + (output.count("so far: ops_per_s=") if one["--report-each"] else 0)
            if set(statuses) != {0} or re.findall(r"verified=(\w+)", output) != ["yes"] * reports:
                return f"{setup}\nended with {statuses}:\n{output}"
    return None


def seeds(text):
    first, _, last = text.partition("..")
    return range(int(first), int(last or first) + 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, help="the folder with ferry and halcyon")
    parser.add_argument("seeds", type=seeds, nargs="+", help="such as 7, or 1..200")
    parser.add_argument("--jobs", type=int, default=1, help="at a time")
    arguments = parser.parse_args()
    usage = subprocess.run([arguments.programs / "halcyon", "--help"], capture_output=True, text=True, check=True)
    known = set(re.findall(r"^ +(?:-\w, *)?(--[\w-]+)", usage.stdout, re.M)) - {"--help"}
    if differing := known ^ set(draw_options(random.Random(), None)):
        sys.exit(f"Halcyon's options and those that this test draws differ in {sorted(differing)}")
    if reason := why_not(Delay(1)):
        print(f"Skipped: {reason}.")
        return SKIPPED
    chosen, failed = [seed for some in arguments.seeds for seed in some], []
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for seed, complaint in zip(chosen, pool.map(lambda seed: complaint_about(arguments.programs, seed), chosen)):
            print(f"seed {seed}: {complaint or 'verified'}", flush=True)
            failed += [seed] if complaint else []
    print(f"{len(failed)} of {len(chosen)} seeds failed:", *failed)
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
