"""One job of Python ranks that contract global arrays: the run, and the verdict."""

import random
import sys
from dataclasses import replace
from pathlib import Path

from ..checker.history import History, Settings
from ..job import Plan, Verdict, conclude, record, shape_of, verdict_of
from ..nemesis.cluster import Cluster
from . import rules

# None of these may lose memory, and none needs the client's help.
DEATHS = ["kill_rank", "kill_rank", "kill_node", "kill_node", "kill_agent", "kill_machine", "expel_by_pause"]
DELAYS = ["reset_connections", "pause_node", "pause_agent", "pause_rank", "pause_nodes_in_turn", "isolate_machine"]
DELAYS += ["cut_one_way", "damage_bytes", "drain_and_undo"]


class PythonCluster(Cluster):
    def client(self) -> list[object]:
        path = f"PYTHONPATH={self.build / 'python'}:{Path(__file__).parents[2]}"
        python = ["env", path, "OPENBLAS_NUM_THREADS=1", sys.executable, "-P"]
        return [*python, "-m", f"{__package__}.client", self.directory, self.seed]


def run(plan: Plan) -> Verdict:
    dice = random.Random(f"contractions {plan.seed}")
    script = [dice.choice(dice.choice([DEATHS, DELAYS])) for _ in range(plan.faults)]
    changes = {"restart_agents": True, "machines": 6, "nodes_per_launcher": 1, "ranks_per_node": 1 + plan.seed % 2}
    plan = replace(plan, faults=0, script=script, changes=changes)
    record(PythonCluster(shape_of(plan), plan.seed, plan.build, plan.directory), plan)
    history = History.load(plan.directory, Settings())
    return conclude(plan, verdict_of(history, rules.judge(history, plan.seed), rules.coverage(history)))
