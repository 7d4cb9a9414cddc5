"""Compares floating-point allreduces with sums of fractions. Every rank draws the terms of all ranks."""

import sys
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

import ferry

CASES = 300  # Of each kind.


def exact_sum(terms: NDArray[Any]) -> float:
    """Round the sum to the terms' precision, but leave an overflow of floats to the caller."""
    if not np.isfinite(terms).all():
        return float(terms[~np.isfinite(terms)].sum())
    total = sum(Fraction(float(term)) for term in terms)
    if total == 0:
        return -0.0 if np.signbit(terms).all() else 0.0
    kind = np.finfo(terms.dtype)
    exponent = total.numerator.bit_length() - total.denominator.bit_length()
    unit = Fraction(2) ** (max(exponent, kind.minexp) - kind.nmant)
    nearest = round(total / unit) * unit
    if abs(nearest) > sys.float_info.max:
        return np.inf if total > 0 else -np.inf
    return float(nearest)


def draw_terms(dtype: str, ranks: int) -> NDArray[Any]:
    """Give a row for each sum: of any size, of like sizes, at the edges, and near ties; then with two that cancel."""
    random, kind, shape = np.random.default_rng(ranks), np.finfo(dtype), (CASES, ranks)
    wide = np.frombuffer(random.bytes(CASES * ranks * kind.bits // 8), dtype).reshape(shape)
    alike = np.ldexp(wide[:, :1] * random.uniform(-1, 1, shape), random.integers(-70, 1, shape))
    sizes = np.array([0, 0, 1, kind.max, kind.max, kind.tiny, kind.tiny * kind.eps, np.inf, np.nan], dtype)
    signs = random.choice([-1.0, 1.0], shape)
    edges = [random.choice(sizes[:most], shape) * signs for most in (1, -2, None)]
    ties = signs * [1, 1, 1, kind.eps / 2, *[kind.tiny] * (ranks - 4)]
    plain = np.concatenate([wide, alike, *edges, ties]).astype(dtype)
    cancelling = np.take_along_axis(plain, np.argsort(-abs(plain)), 1)
    cancelling[:, 1] = -cancelling[:, 0]
    return np.concatenate([cancelling, plain])


def check(dtype: str, members: list[int]) -> None:
    """Exit unless short, long and complex vectors all have the right bits."""
    terms = draw_terms(dtype, len(members))
    expected = np.array([exact_sum(row) for row in terms], dtype)
    group = members if len(members) < ferry.size() else None
    for count in (2, 40, len(terms), 170000):
        own, right = np.resize(terms[:, members.index(ferry.rank())], count), np.resize(expected, count)
        for view in (dtype, dtype.upper()):
            got = np.asarray(ferry.allreduce(own.view(view), group=group)).view(dtype)
            same = (got == right) & (np.signbit(got) == np.signbit(right)) | np.isnan(got) & np.isnan(right)
            if not same.all():
                at = int(same.argmin())
                sys.exit(f"WRONG: the sum of {terms[at % len(terms)]} is {right[at]}, and not {got[at]}")


with ferry.session(), np.errstate(all="ignore"):
    for letter in "df":
        check(letter, list(range(ferry.size())))
        if ferry.rank() > 0:
            check(letter, list(range(1, ferry.size())))
