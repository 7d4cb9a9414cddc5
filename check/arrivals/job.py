"""One job whose ranks come back: the run, and the verdict."""

import time
from contextlib import suppress

from ..checker.history import History, Settings
from ..job import Plan, Verdict, conclude, verdict_of
from ..nemesis.nemesis import Stuck
from . import endings, faults, rules
from .fleet import Fleet


def _recover(fleet: Fleet) -> None:
    fleet.await_steps(fleet.present)
    fleet.await_safety()


def _inject(fleet: Fleet, plan: Plan) -> None:
    script, count = [faults.BY_NAME[name] for name in plan.script], 0
    _recover(fleet)
    while script or count < plan.faults:
        fault = script.pop(0) if script else fleet.random.choices([*faults.WEIGHTS], [*faults.WEIGHTS.values()])[0]
        time.sleep(fleet.random.uniform(0, 0.5))
        fleet.log(note="drawn", kind=fault.__name__)
        with suppress(faults.NoVictim):
            fault(fleet)
            count += 1
            fleet.log(fault=count, kind=fault.__name__, effect="restart")
            _recover(fleet)
            fleet.log(healed=count)
    if plan.ending:
        fleet.log(fault=count + 1, kind=plan.ending, effect="kill_ranks")
        endings.BY_NAME[plan.ending](fleet)
    else:
        (plan.directory / "stop").touch()
    machines = [fleet.machine(number) for number in fleet.present]
    fleet.expect("the launchers to exit", lambda: None not in [machine.status() for machine in machines])
    fleet.log(note="exits", codes=[machine.status() for machine in machines])


def run(plan: Plan) -> Verdict:
    plan.directory.mkdir(parents=True)
    with Fleet(plan.seed, plan.build, plan.directory, plan.delay, bool(plan.ending)) as fleet:
        fleet.start()
        with suppress(Stuck):  # It is in the list of faults, where a rule finds it.
            _inject(fleet, plan)
    history = History.load(plan.directory, Settings())
    return conclude(plan, verdict_of(history, rules.judge(history), rules.coverage(history)))
