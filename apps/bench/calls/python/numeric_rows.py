"""The rows of what global arrays spell as NumPy and SciPy do. array_rows.py describes the scene."""

import importlib.util
import operator
import sys
from typing import Any

import ferry
import numpy as np
from array_rows import add_operators, row
from cases import Action, Plan


def digits(x: Any) -> Any:
    """From 1 to 9, so that powers and shifts fit."""
    return x.astype(np.int64) % 9 + 1


def odd(x: Any) -> Any:
    """Their product wraps exactly, and never to zero."""
    return 2 * x.astype(np.int64) + 1


def definite(x: Any) -> Any:
    """The diagonal is so large that nothing cancels, and the lowest eigenvalue stands apart."""
    return x + x.T + np.diag(1e7 * len(x) * np.r_[1, np.linspace(2, 3, len(x) - 1)])


UPDATING = {"floordiv": "//", "mod": "%", "pow": "**", "and": "&", "or": "|", "xor": "^",
            "lshift": "<<", "rshift": ">>"}
COMPARING = {"lt": "<", "le": "<=", "gt": ">", "ge": ">=", "eq": "==", "ne": "!="}

# Methods, their arguments, and the values on which the answer tells right from wrong.
METHODS: list[tuple[str, tuple[Any, ...], Action]] = [
    ("min max argmin argmax", (0,), np.asarray),
    ("mean var std trace flatten", (), np.asarray),
    ("prod", (), odd),
    ("any", (0,), lambda x: x > 990),
    ("all", (0,), lambda x: x > 10),
    ("astype", ("float32",), np.asarray),
    ("clip", (100, 900), np.asarray),
    ("round", (2,), lambda x: x / 7),
    ("conj conjugate", (), lambda x: x + 1j * x.T),
]
# These give a view in NumPy and a copy here, so the reference copies too.
VIEWS: list[tuple[str, tuple[Any, ...], Action]] = [
    ("diagonal ravel", (), np.asarray),
    ("reshape", (-1, 1), np.asarray),
    ("swapaxes", (0, 1), np.asarray),
    ("squeeze", (), lambda x: x[:, None]),
]
# Each takes ferry.linalg or scipy.linalg, and the scene. Any upper triangle serves as a factor.
FACTORS_AND_SOLVES = {
    "cholesky": lambda linalg, s: linalg.cholesky(s.a),
    "solve_triangular": lambda linalg, s: linalg.solve_triangular(s.a, s.v),
    "cho_solve": lambda linalg, s: linalg.cho_solve((s.a, False), s.v),
    "solve": lambda linalg, s: linalg.solve(s.a, s.v, assume_a="pos"),
}


def add_integer_operators(plan: Plan) -> None:
    def add(name: str, work: str, action: Action) -> None:
        row(plan, f"GlobalArray.__{name}__", work, action, values=digits)

    def add_comparison(name: str, sign: str) -> None:
        add(name, f"a {sign} b", lambda s: getattr(operator, name)(s.a, s.b))

    for name, sign in UPDATING.items():
        add_operators(plan, name, sign, 3, values=digits)
    for name, sign in COMPARING.items():
        add_comparison(name, sign)
    add("pos", "+a", lambda s: +s.a)
    add("invert", "~a", lambda s: ~s.a)
    add("divmod", "divmod(a, b)", lambda s: divmod(s.a, s.b))
    add("rdivmod", "divmod(7, a)", lambda s: divmod(7, s.a))


def add_method(plan: Plan, name: str, arguments: tuple[Any, ...], values: Action, is_view: bool) -> None:
    call = operator.methodcaller(name, *arguments)
    work = f"a.{name}({', '.join(map(str, arguments))})" + (" copy" if is_view else "")
    row(plan, f"GlobalArray.{name}", work, lambda s: call(s.a), (lambda s: call(s.a).copy()) if is_view else None,
        values=values)


def add_linalg(plan: Plan) -> None:
    def add(name: str, call: Any) -> None:
        row(plan, f"linalg.{name}", name, lambda s: call(ferry.linalg, s),
            lambda s: call(importlib.import_module("scipy.linalg"), s), values=definite)

    for name, call in FACTORS_AND_SOLVES.items():
        add(name, call)
    row(plan, "linalg.lowest_eigenpairs", "eigenvalue, dominant", lambda s: ferry.linalg.lowest_eigenpairs(s.a)[0],
        lambda s: importlib.import_module("scipy.sparse.linalg").eigsh(s.a, 1, which="SA", v0=s.v)[0], values=definite)


def add_rows(plan: Plan) -> None:
    add_integer_operators(plan)
    for names, arguments, values in METHODS + VIEWS:
        for name in names.split():
            add_method(plan, name, arguments, values, (names, arguments, values) in VIEWS)
    if importlib.util.find_spec("scipy"):
        add_linalg(plan)
    elif "cases" not in plan:
        print("linalg is left out, since Python has no scipy", file=sys.stderr)
