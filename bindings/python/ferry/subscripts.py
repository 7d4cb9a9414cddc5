"""Reads the subscripts of einsum(), as NumPy does. No data moves here."""

from __future__ import annotations

import re
from typing import Sequence

UNNAMED = "0123456789"  # The labels of the axes that an ellipsis stands for, which end with the last of these.
STRETCHED = "_"  # In place of the label of an axis of length 1 that is broadcast.


def parse(subscripts: str, shapes: Sequence[Sequence[int]]) -> tuple[list[str], str, dict[str, int]]:
    """A label for each axis of each operand, those of the result, and the length that each label stands for."""
    if not isinstance(subscripts, str):
        raise TypeError(f"einsum() begins with subscripts such as 'ij,jk->ik', and not a {type(subscripts).__name__}")
    inputs, arrow, output = "".join(subscripts.split()).partition("->")
    terms = inputs.split(",")
    for term in *terms, output:
        if not re.fullmatch(r"[a-zA-Z]*(\.\.\.)?[a-zA-Z]*", term):
            raise ValueError(f"{term!r} in {subscripts!r} may have only the letters a to z and A to Z, and one '...'")
    if len(terms) != len(shapes):
        raise ValueError(f"{subscripts!r} is for {len(terms)} operands, but there are {len(shapes)}")
    terms = [_spelt_out(term, shape) for term, shape in zip(terms, shapes)]

    lengths: dict[str, int] = {}
    for term, shape in zip(terms, shapes):
        for label, length in zip(term, shape):
            known = lengths.get(label, 1)
            if length != shape[term.index(label)] or 1 != known != length != 1:
                name = "..." if label in UNNAMED else label
                raise ValueError(f"{name!r} in {subscripts!r} has different lengths in the shapes "
                                 + " and ".join(map(str, shapes)))
            lengths[label] = length if known == 1 else known

    unnamed = "".join(label for label in UNNAMED if label in lengths)
    if not arrow:
        output = "..." + "".join(sorted(label for label in lengths if inputs.count(label) == 1))
    if unnamed and "..." not in output:
        raise ValueError(f"the result of {subscripts!r} needs a '...' too")
    output = output.replace("...", unnamed)
    for label in output:
        if label not in lengths or output.count(label) > 1:
            fault = "more than once" if label in lengths else "although no operand has"
            raise ValueError(f"the result of {subscripts!r} has {label!r} {fault}")
    return ["".join(label if length == lengths[label] else STRETCHED for label, length in zip(term, shape))
            for term, shape in zip(terms, shapes)], output, lengths


def _spelt_out(term: str, shape: Sequence[int]) -> str:
    missing = len(shape) - len(term.replace("...", ""))
    if not 0 <= missing <= (len(UNNAMED) if "..." in term else 0):
        raise ValueError(f"the subscripts {term!r} do not fit an operand of the shape {shape}")
    return term.replace("...", UNNAMED[len(UNNAMED) - missing:])
