#!/usr/bin/python3
"""Stands in for Python in `ferry bench calls`, and tells where each row's time goes on rank 0:

    SPLIT=FILE ferry bench calls --only '^Python ' --python apps/bench/calls/split-python.py

FILE gets a line of JSON for each row. For one step, it has the calls of Python functions, of the library and of its
collectives, and the share of the time that is spent in the library, with ctypes. The table itself is of no use then.
"""

import collections
import contextlib
import dataclasses
import json
import os
import sys
import time
from typing import Any, Iterator

totals: dict[str, float] = collections.defaultdict(float)


def timed(call: Any, is_collective: bool) -> Any:
    def stand_in(*arguments: Any) -> Any:
        began = time.perf_counter()
        result = call(*arguments)
        totals["inside"] += time.perf_counter() - began
        totals["library"] += 1
        totals["collectives"] += is_collective
        return result
    return stand_in


def count_function(frame: Any, event: str, _: Any) -> None:
    totals["functions"] += event == "call" and frame.f_code.co_name != "stand_in"


def watched(case: Any) -> Any:
    @contextlib.contextmanager
    def prepare(folder: str) -> Iterator[Any]:
        def watched_step() -> Any:
            totals.clear()
            sys.setprofile(count_function if len(steps) == 1 else None)  # That step is counted, and later ones timed.
            began = time.perf_counter()
            result = step()
            totals["all"] = time.perf_counter() - began
            sys.setprofile(None)
            steps.append(totals.copy())
            return result

        steps: list[dict[str, float]] = []
        with case.prepare(folder) as (step, is_right):
            yield watched_step, is_right
        if sys.modules["ferry"].rank() == 0:
            line = {name: getattr(case, name) for name in ("calls", "work", "place", "size")}
            line |= {name: steps[1][name] for name in ("functions", "library", "collectives")}
            line["inside"] = sum(one["inside"] for one in steps[2:]) / sum(one["all"] for one in steps[2:])
            with open(os.environ["SPLIT"], "a") as file:
                print(json.dumps(line), file=file)

    return dataclasses.replace(case, prepare=prepare) if case.interface == "Python" else case


def main() -> None:
    del sys.argv[:2]  # This program, and -B.
    sys.path[0] = os.path.dirname(sys.argv[0])
    harness, bindings = __import__("python_calls"), sys.modules["ferry._c"]
    for name in {*bindings._PARAMETERS, *bindings.COLLECTIVES, "fence"}:
        call = getattr(bindings.lib, "ferry_" + name)
        setattr(bindings.lib, "ferry_" + name, timed(call, name in (*bindings.COLLECTIVES, "tasks_end")))
    measure = harness.measure
    setattr(harness, "measure", lambda case, *rest: measure(watched(case), *rest))
    harness.main()


if __name__ == "__main__":
    main()
