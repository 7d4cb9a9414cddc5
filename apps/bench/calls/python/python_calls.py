"""The ranks of `ferry bench calls` in Python. It takes the same plan as main.cpp, and prints the same lines."""

import json
import sys
import time
from typing import Any

import array_rows
import ferry
import numeric_rows
import scatter_rows
import segment_rows
import signal_rows
from cases import CASES, Case, Plan, Step


def seconds_a_step(step: Step, seconds: float, together: bool) -> float:
    """The median of three batches, after those that find how many steps a batch needs."""
    def batch(steps: int) -> float:
        if together:
            ferry.barrier()
        began = time.perf_counter()
        for _ in range(steps):
            step()
        took = time.perf_counter() - began
        return float(ferry.allreduce(took, "max")) if together else took

    steps = 1
    while (first := batch(steps)) < seconds / 8:
        steps *= 8 if first < seconds / 64 else 2
    return sorted([first, batch(steps), batch(steps)])[1] / steps


def measure(case: Case, number: int, plan: Plan) -> dict[str, Any]:
    """The first step is checked, and not timed."""
    assert case.prepare
    together = case.place == "all" and case.interface == "Python"
    calls = together or ferry.rank() == 0
    with case.prepare(f"{plan['folder']}/{number}") as (step, is_right):
        ferry.barrier()
        answer = step() if calls else None
        ferry.barrier()
        right = not calls or is_right(answer)
        ferry.barrier()
        seconds = seconds_a_step(step, plan["seconds"], together) if calls else 0
        verified = not ferry.allreduce(int(not right), "max")
    return {"case": number, "us": 1e6 * seconds, "verified": verified}


def show(line: dict[str, Any]) -> None:
    print(json.dumps(line), flush=True)


def run(plan: Plan) -> None:
    began = time.perf_counter()
    ferry.declare_inputs()
    ferry.init()
    ferry.catch_up()
    joining, prints, is_whole = time.perf_counter() - began, ferry.rank() == 0, ferry.size() == plan["ranks"]
    for number in plan["cases"]:
        if CASES[number].prepare and (result := measure(CASES[number], number, plan)) and prints:
            show(result)
    began = time.perf_counter()
    ferry.finalize()
    for number in plan["cases"]:
        if not CASES[number].prepare and prints:
            show({"case": number, "us": 1e6 * (joining + time.perf_counter() - began), "verified": is_whole})


def main() -> None:
    plan = json.loads(sys.argv[1])
    signal_rows.add_rows(plan)
    scatter_rows.add_rows(plan)
    segment_rows.add_rows(plan)
    array_rows.add_rows(plan)
    numeric_rows.add_rows(plan)
    if "cases" in plan:
        run(plan)
    else:
        for case in CASES:
            show({name: value for name, value in vars(case).items() if name != "prepare"})


if __name__ == "__main__":
    main()
