"""Generates programs of mixed steps, and kills ranks and nodes between and inside those, with and without return.

    mixed_programs.py FIRST_SEED COUNT FERRY INTERPRETER...

The interpreters are mixed_steps.py and mixed_steps.cpp. Each follows the documents, and checks its own
results. They take the steps, and then for each death: its step, its rank, its kind, and its delay in microseconds.
This script checks that the job ends, and that its ranks were told the same.
"""
import collections
import dataclasses
import os
import random
import subprocess
import sys
import tempfile

NODES, RANKS = 3, 6
ALONE = ["share", "signals"]
COLLECTIVE = ["reduce", "group", "save", "group_save", "pool", "left_pool", "open_pool", "memory", "entry"]


@dataclasses.dataclass
class Death:
    step: int
    rank: int
    kind: str
    delay: int

    def victims(self) -> set[int]:
        together = RANKS // NODES if self.kind == "node" else 1
        return {rank for rank in range(RANKS) if rank // together == self.rank // together}


def make_steps(dice: random.Random, returns: bool) -> list[str]:
    steps, has_open_shares = ["entry"], False
    while len(steps) < 16:
        # The others wait in the pool until the rank that has left it makes a collective.
        step = dice.choice(COLLECTIVE + ["await_all"] * returns + 2 * ALONE * (steps[-1] != "left_pool"))
        if step == "open_pool" and has_open_shares:  # It would let in a rank whose share is undone.
            step = "entry"
        has_open_shares = step == "share" or (has_open_shares and step not in ("entry", "await_all", "save"))
        steps.append(step)
    return steps + ["await_all"] * returns + ["save"]


def make_deaths(dice: random.Random, steps: int, returns: bool) -> list[Death]:
    """Only one node dies, since two could take both copies of some memory along."""
    of_rank = "kill" if returns else "exit"
    kinds = dice.sample([of_rank, dice.choice([of_rank, "node"])], 2)
    first = dice.randrange(1, steps - 4)
    return [Death(step, dice.randrange(RANKS), kind, dice.choice([0, 1, 1]) * int(10 ** dice.uniform(1.5, 4)))
            for step, kind in zip((first, dice.randrange(first + 3, steps)), kinds)]


def complaints(output: str, deaths: list[Death]) -> list[str]:
    lines = [line.split() for line in output.splitlines() if line.strip()]
    victims = set().union(*(death.victims() for death in deaths))
    found = [" ".join(line) for line in lines if line[0] in ("WRONG", "Traceback")]
    finished = {int(line[1]) for line in lines if line[0] == "finished"}
    found += [f"rank {rank} did not finish" for rank in set(range(RANKS)) - victims - finished]
    found += [f"rank {line[1]} was taken for dead" for line in lines
              if line[0] == "dead" and int(line[1]) not in victims]
    told = collections.defaultdict(set)
    for _, _, call, *news in (line for line in lines if line[0] == "told"):
        told[call].add(" ".join(news))
    return found + [f"the ranks differ on {call}: {news}" for call, news in told.items() if len(news) > 1]


def is_right(seed: int, ferry: str, interpreter: list[str]) -> bool:
    dice, returns = random.Random(seed), seed % 3 != 0
    steps = make_steps(dice, returns)
    deaths = make_deaths(dice, len(steps), returns)
    command = ["timeout", "-k", "5", "120", ferry, "run", "--nodes", str(NODES), "--ranks-per-node",
               str(RANKS // NODES), "--survive", *["--restart-agents"] * returns, "--", *interpreter, ",".join(steps),
               *(str(field) for death in deaths for field in dataclasses.astuple(death))]
    with tempfile.TemporaryDirectory() as folder:
        job = subprocess.run(command, cwd=folder, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                             stderr=subprocess.STDOUT, env={**os.environ, "OPENBLAS_NUM_THREADS": "1"})
    found = complaints(job.stdout, deaths) + ["the job hung"] * (job.returncode == 124)
    if found:
        print(job.stdout, f"seed {seed}: {list(enumerate(steps))} {deaths}", *found, sep="\n", flush=True)
    return not found


if __name__ == "__main__":
    start, count = map(int, sys.argv[1:3])
    wrong = [seed for seed in range(start, start + count) if not is_right(seed, sys.argv[3], sys.argv[4:])]
    sys.exit(f"these seeds went wrong: {wrong}" if wrong else 0)
