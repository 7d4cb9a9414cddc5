"""One job: a shape and faults drawn from a seed, the run, and the verdict."""

import random
import shutil
import time
from collections import Counter
from contextlib import nullcontext
from dataclasses import dataclass, field, replace
from pathlib import Path

from rig.delay import Delay

from .checker import History, coverage, judge
from .checker.history import Settings, Violation, group
from .nemesis import faults
from .nemesis.cluster import Cluster, Shape
from .nemesis.nemesis import Nemesis, Stuck

EXAMPLES_PER_RULE = 3
# These break a promise. They are printed, but fail no job.
KNOWN_ISSUES = {"held-gets"}


@dataclass
class Plan:
    seed: int
    mode: str
    build: Path
    directory: Path
    faults: int = 0  # How many to draw.
    script: list[str] = field(default_factory=list)  # Those to inject first, by name.
    keep: bool = False
    large_machines: bool = False
    watched_pools: bool = False
    delay: Delay = Delay()
    ending: str = ""  # How all ranks die at last, in a job with heirs.
    changes: dict = field(default_factory=dict)  # To the shape that the seed gives.


@dataclass
class Verdict:
    faults: Counter
    statuses: Counter
    broken: Counter  # Violations by rule.
    examples: str
    known: Counter  # Violations that are known issues, by rule.
    covered: Counter


def draw_shape(seed: int, mode: str, script: list[str]) -> Shape:
    """Some faults need a special kind of job. A script gets the kind that it needs, and otherwise the seed says."""
    needs_tight = {"crash_after_tight_pause", "crash_in_still_pause", "crash_with_copies_in_doubt", "warn_without_room"}
    needs_tight |= {"crash_in_tight_pause"}
    tight = bool(needs_tight & set(script)) or (not script and seed % 6 == 5)
    bulky = any(faults.BY_NAME[name] in faults.WITH_BULK for name in script) or (not script and seed % 3 == 1)
    wrapped = "kill_process_group" in script or (not script and seed % 4 == 3)
    leaves = not script or any(faults.BY_NAME[name] in faults.WITH_OWN_LOG for name in script)
    warned = leaves and mode == "machines" and not tight
    own_log = warned and seed % 3 == 2
    dice = random.Random(f"shape {seed}")
    machines, nodes, ranks = dice.choice([(4, 1, 2), (4, 1, 2), (5, 1, 2), (4, 1, 3), (3, 2, 2), (6, 1, 1)])
    crowded = mode == "machines" and not script and seed % 9 == 0  # Only then must large writes ask for grants.
    if crowded:
        machines, nodes, ranks = 16, 1, 1
    lease = dice.choice([0.5, 1.0])
    return Shape(
        machines=machines if mode == "machines" else 0,
        nodes_per_launcher=nodes if mode == "machines" else machines * nodes,
        ranks_per_node=ranks,
        lease=lease,
        timeout=dice.choice([1.5 * lease, 2, 6]),  # The shorter ones make calls time out in most faults.
        expel=12,
        mirror_width=dice.choice([1, 16]),
        restart_agents=dice.random() < 0.7 or own_log,
        unmirrored=dice.random() < 0.5 and not tight,
        pace_us=dice.choice([5_000, 10_000]),
        direct_gets=seed % 2 == 1,
        phase_nodes=8 if seed % 7 == 0 else 2,  # With 8, no job here keeps partial sums.
        cache=dice.random() < 0.7,
        lanes=dice.choice([1] if crowded else [0, 1, 2]),
        long_accesses="pause_under_open_access" in script or (not script and seed % 5 < 2),
        wrapped=wrapped,
        fullness=dice.choice([0.8, 0.9, 0.95]) if tight else 0,
        bulk_mib=48 if bulky and not tight else 0,
        pack=("auto", "on", "auto", "off", "on")[seed % 5],
        own_log=own_log,
        ignores_warnings=warned and not own_log and not wrapped and seed % 2 == 0,
        nested_accesses=not script and seed % 3 != 1,
        exact_partial_sums=bool(script) or seed % 4 != 2,
        relayed_store="trouble_with_slow_store" in script,
        blocks=not script,
        guesses=not script and seed % 8 in (1, 2, 4, 7),
    )


def shape_of(plan: Plan) -> Shape:
    shape = draw_shape(plan.seed, plan.mode, plan.script)
    if plan.large_machines:
        machines, nodes = random.Random(f"machines {plan.seed}").choice([(2, 3), (3, 2), (3, 3), (3, 4), (4, 2)])
        layout = {"machines": machines, "nodes_per_launcher": nodes, "ranks_per_node": 1}
        shape = replace(shape, **layout, large_machines=True, own_log=False, fullness=0, pace_us=20_000)
    if plan.watched_pools or "death_after_parking" in plan.script:  # The load's puts would hold the fences up.
        load = {"watched_pools": True, "long_accesses": False, "wrapped": False, "timeout": min(shape.timeout, 2)}
        shape = replace(shape, **load, blocks=True, unmirrored_input=shape.unmirrored and plan.seed % 4 == 0)
    return replace(shape, delay_ms=plan.delay.round_trip_ms, jitter_ms=plan.delay.jitter_ms, **plan.changes)


def inject(nemesis: Nemesis, plan: Plan) -> None:
    weights = faults.weights_for(nemesis.shape)
    script = [faults.BY_NAME[name] for name in plan.script]
    nemesis.await_recovery()
    while script or nemesis.count < plan.faults:
        fault = script.pop(0) if script else nemesis.random.choices(list(weights), list(weights.values()))[0]
        time.sleep(nemesis.random.uniform(0, 0.3))
        if fault is faults.tight.crash_after_tight_pause and not nemesis.shape.restart_agents:
            break  # The job could not recover from it.
        keeps_ranks_heard = fault in faults.KEEP_RANKS_HEARD and not nemesis.shape.own_log
        with nullcontext() if keeps_ranks_heard else nemesis.between_watched_pools():
            fault(nemesis)
        nemesis.await_recovery()
    if nemesis.shape.large_machines:
        faults.machines.leave_one_machine(nemesis)
    elif nemesis.shape.fullness and not nemesis.shape.restart_agents:
        faults.tight.end_without_room(nemesis)
    elif plan.faults and not nemesis.shape.restart_agents:
        faults.last_two.leave_one_node(nemesis)
    nemesis.finish()


def verdict_on(history: History, processes: int = 1) -> Verdict:
    return verdict_of(history, judge(history, processes), coverage.count(history))


def verdict_of(history: History, violations: list[Violation], covered: Counter) -> Verdict:
    by_rule = group(violations, lambda violation: violation.rule)
    known = Counter({rule: len(by_rule.pop(rule)) for rule in KNOWN_ISSUES & set(by_rule)})
    return Verdict(
        faults=Counter(fault.kind for fault in history.faults),
        statuses=Counter(call.status or "never returned" for call in history.calls),
        broken=Counter({rule: len(found) for rule, found in by_rule.items()}),
        examples="\n".join(str(violation) for found in by_rule.values() for violation in found[:EXAMPLES_PER_RULE]),
        known=known,
        covered=covered,
    )


def record(cluster: Cluster, plan: Plan) -> None:
    plan.directory.mkdir(parents=True)
    with cluster:
        nemesis = Nemesis(cluster)
        try:
            if not cluster.start():
                nemesis.give_up("the job to start")
            inject(nemesis, plan)
        except Stuck:
            pass  # It is in the list of faults, where the checker finds it.


def run(plan: Plan) -> Verdict:
    record(Cluster(shape_of(plan), plan.seed, plan.build, plan.directory), plan)
    return conclude(plan, verdict_on(History.load(plan.directory, Settings())))


def conclude(plan: Plan, verdict: Verdict) -> Verdict:
    if verdict.broken:
        (plan.directory / "violations.txt").write_text(verdict.examples + "\n")
    elif not plan.keep:
        shutil.rmtree(plan.directory)
    return verdict
