"""einsum() and what is made of it. The arguments are checked here, and nothing changes before all ranks agree."""

from __future__ import annotations

import math
import operator
import string
from typing import Any, Sequence

import numpy as np

from . import arithmetic, job, unused
from .arithmetic import describe, operand
from .bad_calls import refused_together
from .contraction_plan import Plan, Structure, Term
from .contraction_tasks import fill_result, number_of
from .errors import ArgumentError
from .late_warnings import after_the_work
from .panels import Array
from .subscripts import STRETCHED, parse
from .tiled_array import Blueprint, TiledArray
from .tiling import checked_tile, even_tile, starts_of
from .values import converted, type_of_sums, unmasked


@after_the_work
@refused_together
def einsum(subscripts: str, *operands: Any, out: TiledArray | None = None, scale: complex | None = None,
           add: bool = False, **options: Any) -> Any:
    """Collective. scale * np.einsum(subscripts, *operands), for one operand or two, whoever fails meanwhile.

    An operand is a global array, or a local one that is the same on every rank. The result is a new global array with
    the options of zeros(), or a number on every rank. Or it replaces the values of `out`, or with `add` is added to
    them. `out` may be an operand. Absent tiles cost no work, and a new result lacks the tiles that get no term.
    """
    if len(operands) not in (1, 2):
        raise TypeError(f"einsum() takes one operand or two, and not {len(operands)}: contract a pair at a time")
    arrays = list(map(operand, operands))
    if out is not None and not isinstance(out, TiledArray):
        raise TypeError(f"`out` must be a global array, and not a {type(out).__name__}")
    if out is None and add:
        raise TypeError("`add` needs an array in `out` to add to")
    if out is not None and options:
        raise TypeError(f"einsum() takes no {' or '.join(options)} with `out`, which has its options already")
    dtype = _type_of(*arrays) if out is None else _type_of(*arrays, outs=[out])
    call = Contraction(subscripts, arrays, dtype, out, scale, bool(add), options)
    return call.run()


@after_the_work
@refused_together
def sum_over(a: TiledArray, axis: int | Sequence[int], **options: Any) -> Any:
    """Collective. np.sum(a, axis), as a new global array with the options of zeros(). Over all axes it is a number."""
    if not isinstance(a, TiledArray):
        raise TypeError(f"sum_over() takes a global array, and not a {type(a).__name__}")
    given: Any = axis if np.iterable(axis) else [axis]
    axes, labels = list(map(operator.index, given)), string.ascii_lowercase[:a.ndim]
    summed = {labels[each] for each in axes if -a.ndim <= each < a.ndim}
    if len(summed) != len(axes):
        raise ValueError(f"an array of the shape {a.shape} cannot be summed over the axes {axes}")
    kept = "".join(label for label in labels if label not in summed)
    call = Contraction(f"{labels}->{kept}", [a], np.zeros(0, _type_of(a)).sum().dtype, None, None, False, options)
    return call.run()


@after_the_work
@refused_together
def product(left: Any, right: Any, *, like: TiledArray) -> Any:
    """left @ right, for vectors and matrices. `like` is a global array among them."""
    left, right = operand(left), operand(right)
    if not {left.ndim, right.ndim} <= {1, 2} or left.shape[-1] != right.shape[0]:
        raise ValueError(f"a product takes vectors and matrices that fit, and not {left.shape} and {right.shape}")
    if left.ndim == right.ndim == 1:
        return arithmetic.reduction("dot", np.dot, left, right, like=like)
    return einsum(f"{'ij'[-left.ndim:]},{'jk'[:right.ndim]}", left, right)


class Contraction:
    """A call whose arguments are in order."""

    def __init__(self, subscripts: str, arrays: list[Any], dtype: np.dtype[Any], out: TiledArray | None,
                 scale: complex | None, add: bool, options: dict[str, Any]) -> None:
        for array in *arrays, out:
            if isinstance(array, TiledArray) and array._name not in unused.watched_ids():
                raise ArgumentError(f"{array} has been freed")
        labels, self._output, self._lengths = parse(subscripts, [array.shape for array in arrays])
        self._terms = list(map(Term, arrays, labels))
        self._dtype, self._out, self._add = dtype, out, add
        self._scale = _checked_scale(scale, dtype, bool(self._output))
        self._description = describe("einsum", labels, self._output, dtype.str, out, self._scale, add, *arrays)
        self._structure = _structure_of(self._terms, self._output, self._lengths)
        self._blueprint = None  # Of the array that the tasks fill, unless that is `out`.
        shape = tuple(self._lengths[label] for label in self._output)
        if out is None:
            if shape:
                self._blueprint = _blueprint_of(self._structure, dtype, **options)
            elif options:
                raise TypeError(f"the result is a number, which has no {' or '.join(options)}")
            return
        if out.shape != shape:
            raise ValueError(f"the result has the shape {shape}, but `out` has {out.shape}")
        if not np.can_cast(dtype, out.dtype):
            raise TypeError(f"the result is of {dtype}, which does not fit into `out` of {out.dtype}")
        # A task could not be repeated if it read what it writes. And values for absent tiles must be seen to be zeros.
        is_short = out._tiling.present is not None and (
            self._structure.pattern().on(shape, out._tiling.starts) & ~out._tiling.present).any()
        # Inside a block, only a tile's own rank may write it.
        if add or is_short or out._write_blocks or any(array is out for array in arrays):
            self._blueprint = _blueprint_of(self._structure, dtype, tile=out.tile)
            if add and self._blueprint.present is not None:
                self._blueprint = Blueprint(shape, dtype, tile=out.tile, present=self._blueprint.present | out.present)

    def run(self) -> Any:
        if self._blueprint is None:
            unused.agree_and_free(self._description)
        filled = self._out if self._blueprint is None else self._blueprint.made(self._description, zeroed=False)
        read = [term.array for term in self._terms] + [self._out] * self._add
        settled = {key: arithmetic.settled(array) for key, array in {id(array): array for array in read}.items()
                   if isinstance(array, TiledArray) and array._write_blocks}
        terms = [term._replace(array=settled[id(term.array)]) if id(term.array) in settled else term
                 for term in self._terms]
        terms = [self._summed(term, other) for term, other in zip(terms, terms[::-1])]
        is_same = all(map(operator.is_, terms, self._terms))
        structure = self._structure if is_same else _structure_of(terms, self._output, self._lengths)
        addend = settled.get(id(self._out), self._out) if self._add else None
        result = _compute(structure, filled, self._dtype, self._scale, addend, may_refuse=filled is not self._out)
        if self._out is None or self._blueprint is None:
            return result
        with result._for_a_moment():
            arithmetic.assign(self._out, result)
        return self._out

    def _summed(self, term: Term, other: Term) -> Term:
        """The term, summed over the labels that nothing else has."""
        labels = "".join(dict.fromkeys(term.labels.replace(STRETCHED, "")))
        kept = "".join(label for label in labels if label in other.labels + self._output)
        if kept == labels:
            return term
        structure = _structure_of([term], kept, {label: self._lengths[label] for label in labels})
        wide = type_of_sums(self._dtype)
        result = _blueprint_of(structure, wide).made(zeroed=False) if kept else None
        return Term(operand(_compute(structure, result, wide, may_refuse=True)), kept)


def _type_of(*operands: Any, outs: Sequence[TiledArray] = ()) -> np.dtype[Any]:
    arrays = [*operands, *outs]
    for array in arrays:
        if array.dtype.kind not in "biufc":
            raise TypeError(f"only numbers can be multiplied and summed, and not an array of {array.dtype}")
    # Before NumPy 2, the value of a local number decides too, but only beside an operand that has axes.
    has_axes = any(x.shape for x in operands)
    return np.result_type(bool, *(x if has_axes and not isinstance(x, TiledArray) else x.dtype for x in arrays))


def _checked_scale(scale: Any, dtype: np.dtype[Any], has_axes: bool) -> Array | None:
    """The scale in the type in which NumPy would multiply by it. Before NumPy 2, that depends on the result's axes."""
    if scale is None:
        return None
    if isinstance(scale, TiledArray) or np.ndim(scale) or np.asarray(scale).dtype.kind not in "biufc":
        raise TypeError(f"`scale` must be a number, and not a {type(scale).__name__}")
    number = unmasked(scale)
    try:
        with np.errstate(all="ignore"):
            rounded = np.asarray(converted(number, dtype))
    except TypeError:
        raise TypeError(f"a result of {dtype} cannot be scaled by {scale}: pass an `out` of a wider type") from None
    if dtype.kind not in "fc":
        return rounded
    if np.isfinite(number) and not np.isfinite(rounded):
        raise OverflowError(f"a scale of {scale} does not fit into {dtype}: pass an `out` of a wider type")
    return np.asarray(number, np.result_type(np.zeros(1 if has_axes else (), dtype), number))


def _structure_of(terms: list[Term], output: str, lengths: dict[str, int]) -> Structure:
    left, right, *_ = *sorted(terms, key=lambda term: -term.stored), Term(None, "")
    return Structure(left, right, output, lengths)


def _blueprint_of(structure: Structure, dtype: np.dtype[Any], tile: Any = None, **options: Any) -> Blueprint:
    if unknown := options.keys() - {"mirrored", "sums", "quantum"}:
        raise TypeError(f"a new result takes tile, mirrored, sums and quantum, and not {' or '.join(sorted(unknown))}: "
                        "to choose more, make the array, and pass it as `out` to einsum()")
    shape = tuple(structure.lengths[label] for label in structure.output)
    pattern = structure.pattern() if structure.sparse else None
    present, edges = None, tile
    if pattern is not None and not pattern.mask.all():
        edges = _tile_like(structure, *structure.sparse, structure.left, structure.right) if tile is None else tile
        present = pattern.on(shape, starts_of(shape, checked_tile(shape, edges)))
    elif tile is None:  # The tiles decide the bits, so they must not follow the survivors.
        edges = _tile_near(structure)
    blueprint = Blueprint(shape, dtype, tile=even_tile(shape, job.size()) if edges is None else edges, present=present,
                          **options)
    models = [] if edges is None else [structure.left, *structure.sparse]
    return blueprint.derived_from(*(term.tiling for term in models if term.tiling)) if tile is None else blueprint


def _tile_like(structure: Structure, *terms: Term) -> list[Any]:
    """Cuts each axis of the result as in the first of the terms that has it."""
    edges = {label: edge for term in terms[::-1] if term.tiling for label, edge in zip(term.labels, term.tiling.tile)}
    return [edges.get(label, max(structure.lengths[label], 1)) for label in structure.output]


def _tile_near(structure: Structure) -> list[Any] | None:
    """The larger factor's tiles, if they spread over all ranks and are cut only along axes that the result keeps.
    Each rank can then fill its own tiles from its own."""
    left = structure.left
    if not left.tiling or math.prod(left.tiling.grid) < job.size():
        return None
    is_kept = all(label in structure.output for label, count in zip(left.labels, left.tiling.grid) if count > 1)
    return _tile_like(structure, left) if is_kept else None


def _compute(structure: Structure, result: TiledArray | None, dtype: np.dtype[Any], scale: Array | None = None,
             addend: TiledArray | None = None, *, may_refuse: bool) -> Any:
    plan = Plan(structure, Term(result, structure.output), job.size())
    with np.errstate(all="ignore"):  # As np.einsum. A warning that is raised would show panels whose access has ended.
        if result is None:
            number = number_of(plan, type_of_sums(dtype))
            return dtype.type(number if scale is None else number * scale[()])
        fill_result(plan, type_of_sums(dtype), scale, addend, may_refuse=may_refuse)
    result._tiling.zero = None
    return result
