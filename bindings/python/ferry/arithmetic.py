"""What a global array can compute. Each rank works on the tiles that it holds, a block of bounded size at a time.

No step writes to an array that it reads. So a step can be run twice, and a failed rank's share is simply done again.
"""

from __future__ import annotations

import numbers
from typing import Any

import numpy as np

from . import job, sharing, shortage
from .bad_calls import refused_together
from .indices import REDUCTIONS
from .late_warnings import after_the_work
from .read_only import Collective
from .reading import Reading
from .selection import Selection
from .sparsity import digest_of, has_values
from .swallowed import noting_failure
from .tiling import Tiling, blocks_of
from .values import NoValue, RemoteValues, assigned, type_of_sums

BLOCK = 1 << 18  # Elements of a result that a rank works on at a time. They stay in its cache.
_REFLECTED = {np.add: "__radd__", np.subtract: "__rsub__", np.multiply: "__rmul__", np.true_divide: "__rtruediv__",
              np.matmul: "__rmatmul__"}


def _operators(ufunc):
    """The methods for `a + x`, `x + a` and `a += x`."""
    return (lambda a, x: a._elementwise(ufunc, a, x), lambda a, x: a._elementwise(ufunc, _fetched(x), a),
            lambda a, x: a._in_place(ufunc, x))


class Arithmetic(NoValue, Collective):
    """The part of GlobalArray that computes. All of it is collective: every rank makes the call, which happens once.

    An operand is a global array, or a number or a local array that is the same on every rank. Shapes and types combine
    as in NumPy. A result that is an array is a new global array, and one that is a number is returned on every rank.
    """

    __array_priority__ = 1000  # So sparse matrices leave `x + a` to us.

    @noting_failure
    def __array_ufunc__(self, ufunc, method, *inputs, **options):
        """An ndarray's `x + a` comes here, and so does np.add.at(a, ...). All else is refused, such as np.sin(a)."""
        if method == "at" and inputs[0] is self and ufunc in REDUCTIONS:
            return self._ufunc_at(ufunc, *inputs[1:])
        if method != "__call__" or options or ufunc not in _REFLECTED or isinstance(inputs[0], Arithmetic):
            self._refuse()
        return getattr(self, _REFLECTED[ufunc])(inputs[0])

    __add__, __radd__, __iadd__ = _operators(np.add)
    __sub__, __rsub__, __isub__ = _operators(np.subtract)
    __mul__, __rmul__, __imul__ = _operators(np.multiply)
    __truediv__, __rtruediv__, __itruediv__ = _operators(np.true_divide)

    def __neg__(self):
        return self._elementwise(np.negative, self)

    def __abs__(self):
        return self._elementwise(np.absolute, self)

    def __matmul__(self, other):
        return self._product(self, other)

    def __rmatmul__(self, other):
        return self._product(other, self)

    def __imatmul__(self, other):
        raise TypeError("a product is a new array: write a = a @ b")

    def __array_function__(self, function, types, arguments, options):
        if function is np.dot and not options:
            return self._product(*arguments)
        method = _METHODS.get(function)
        if method and arguments and isinstance(arguments[0], Arithmetic):
            return getattr(arguments[0], method)(*arguments[1:], **options)
        raise TypeError(f"numpy.{function.__name__} would fetch the whole array: if that is meant, pass np.asarray(a)")

    @refused_together
    def dot(self, other: Any) -> Any:
        """self @ other, for vectors and matrices."""
        return self._product(self, other)

    # ---- Numbers. Their bits depend on the tiling, but not on who has failed. ----

    @refused_together
    def sum(self) -> Any:
        """The sum of all elements."""
        return self._total("sum", np.sum, self)

    @refused_together
    def vdot(self, other: Any) -> Any:
        """The sum of conj(self) * other, for arrays of one shape. For real arrays, that is Global Arrays' dot."""
        return self._total("vdot", np.vdot, self, other)

    @after_the_work
    @refused_together
    def norm(self) -> Any:
        """The Euclidean or Frobenius norm."""
        def squares(block):
            block = block if block.dtype.kind in "fc" else block.astype(float)
            return np.vdot(block, block).real

        return np.sqrt(self._total("norm", squares, self))

    @after_the_work
    def _total(self, name, function, *operands):
        operands = list(map(_operand, operands))
        if any(x.shape != self.shape for x in operands):
            raise ValueError(f"the shapes {' and '.join(str(x.shape) for x in operands)} differ")
        dtype = function(*(np.zeros(1, x.dtype) for x in operands)).dtype
        wide = type_of_sums(dtype)
        tiling = self._tiling.spread_over(job.size())
        sources = _readable(operands, tiling.shape, tiling.tile, tiling.present, range(job.size()))
        # Each share goes to the rank that has its first tile.
        owners = self._owners if tiling is self._tiling else [
            self._owners[self._tiling.place_of(tiles[0])[0] if (tiles := tiling.tiles_of(share)) else 0]
            for share in range(job.size())]

        def term(block):
            return function(*(part if wide == dtype else part.astype(wide) for part in _parts(sources, block)))

        def partial(share):
            blocks = (block for tile in tiling.tiles_of(share) for block in blocks_of(tiling.region_of(tile), BLOCK))
            return np.sum([term(block) for block in blocks], dtype=wide)

        return sharing.share_out(job.size(), partial, owners=owners, description=_describe(name, self, *operands),
                                 dtype=wide).sum(dtype=wide).astype(dtype)

    # ---- Arrays ----

    @after_the_work
    @refused_together
    def assign(self, values: Any) -> None:
        """Does self[...] = values once, where `values` may be a global array too."""
        values = values if isinstance(values, Arithmetic) else assigned(values, self.dtype)
        self._require_room(values)
        values, = _readable([values], self.shape, self.tile, self._tiling.present, self._owners)
        self._require_zeros_where_absent(lambda block: _parts([values], block)[0], values)

        def copy(block):
            self[block] = _parts([values], block)[0]

        def store(holder):  # Other ranks may have done their shares, so this one cannot be refused.
            for block in self._blocks(holder):
                shortage.outlast(copy, block)

        self._share_out(_describe("assign", values), store)
        self._follow_where_absent(np.asarray, [values])

    @after_the_work
    @refused_together
    def copy(self, **options: Any) -> Any:
        """The options are those of zeros(), with the same defaults. But without a `tile`, the tiles stay as they are,
        and so do the absent ones."""
        kept = {} if "tile" in options else {"tile": self.tile, "present": self._tiling.present}
        blueprint = self._new(self.shape, self.dtype, **{**kept, **options})
        if kept and "present" not in options:
            blueprint.derived_from(self._tiling)
        result = blueprint.made(zeroed=False)
        result.assign(self)
        return result

    @after_the_work
    @refused_together
    def transpose(self, *axes: Any) -> Any:
        """A copy, where NumPy gives a view. It is sealed, since a store into it would not reach this array."""
        order = np.empty(range(self.ndim)).transpose(*axes).shape  # NumPy reads and checks the arguments.
        present = None if self._tiling.present is None else self._tiling.present.transpose(order)
        blueprint = self._new([self.shape[axis] for axis in order], self.dtype, tile=[self.tile[axis] for axis in order],
                              present=present).derived_from(self._tiling)
        result, source = blueprint.made(_describe("transpose", self, *order), zeroed=False), self._settled()

        def turned(block):
            return source.get((*(block[order.index(axis)] for axis in range(self.ndim)), ...)).transpose(order)

        result._compute(turned)
        result._tiling.zero = self._tiling.zero
        result.seal()
        return result

    T = property(transpose)

    @after_the_work
    @refused_together
    def _elementwise(self, function, *operands, dtype=None):
        """The result has the tiles of the first operand of its shape with absent ones, or else this array's."""
        operands = [x if isinstance(x, numbers.Number) else _operand(x) for x in operands]
        if any(isinstance(x, Arithmetic) and not x.shape for x in operands):  # Its value could decide the type.
            raise TypeError("a global array without dimensions is no operand: read it first, with a[()]")
        shape = np.broadcast_shapes(*map(_shape, operands))
        samples = [np.empty(0, x.dtype) if _shape(x) else x for x in operands]
        if not isinstance(sample := function(*samples), np.ndarray) or sample.shape != (0,):
            raise TypeError("the function must give one array, with an element for each element of its operands")
        _operand(sample)
        if dtype is not None:
            function(*samples, out=np.empty(0, dtype))  # NumPy checks the cast.
        model = next((x for x in operands if _is_sparse(x) and x.shape == shape), self)
        present = _present_in(function, operands, model._tiling) if model.shape == shape else None
        blueprint = self._new(shape, sample.dtype if dtype is None else dtype, present=present,
                              tile=model.tile if model.shape == shape else None).derived_from(model._tiling)
        result = blueprint.made(_describe(getattr(function, "__name__", ""), sample.dtype.str, *operands), zeroed=False)
        sources = _readable(operands, shape, result.tile, result._tiling.present, result._owners)
        result._compute(lambda block: function(*_parts(sources, block)).astype(sample.dtype, casting="safe", copy=False))
        result._follow_where_absent(function, operands)
        return result

    @after_the_work
    @refused_together
    def _in_place(self, ufunc, other):
        """Goes through a second array. Otherwise nobody could tell which elements a failed rank had changed."""
        self._require_room(other)
        with self._elementwise(ufunc, self, other, dtype=self.dtype)._for_a_moment() as result:
            self.assign(result)
        return self

    @after_the_work
    @refused_together
    def _product(self, left, right):
        from .contraction import einsum  # It imports this file.
        left, right = _operand(left), _operand(right)
        if not {left.ndim, right.ndim} <= {1, 2} or left.shape[-1] != right.shape[0]:
            raise ValueError(f"a product takes vectors and matrices that fit, and not {left.shape} and {right.shape}")
        if left.ndim == right.ndim == 1:
            return self._total("dot", np.dot, left, right)
        return einsum(f"{'ij'[-left.ndim:]},{'jk'[:right.ndim]}", left, right)

    # ---- Sharing out ----

    def _require_room(self, values):
        if np.broadcast_shapes(self.shape, _shape(values)) != self.shape:
            raise ValueError(f"the shape {_shape(values)} does not fit into {self.shape}")

    def _require_zeros_where_absent(self, values_of, source):
        """Collective, before the source is copied into this array. values_of(block) reads it."""
        if self._tiling.present is None:
            return
        doubtful = ~self._tiling.present
        if isinstance(tiling := getattr(source, "_tiling", None), Tiling):
            doubtful = doubtful & tiling.pattern.on(self.shape, self._tiling.starts)

        def first_with_values(holder):
            for number in np.flatnonzero(doubtful)[holder::len(self._owners)].tolist():
                for block in blocks_of(self._tiling.region_of(number), BLOCK):
                    if all(side.stop > side.start for side in block) and has_values(assigned(values_of(block), self.dtype)):
                        return number
            return -1

        number = int(self._share_out(("zeros where absent",), first_with_values, np.dtype(np.int64)).max())
        if number >= 0:
            raise self._no_room([side.start for side in self._tiling.region_of(number)])

    def _follow_where_absent(self, function, operands):
        """Once this array is function(*operands). The sign of a zero decides that of a quotient, a root or an angle."""
        if self._tiling.present is not None and self.dtype.kind in "fc":
            value = np.asarray(_of_zeros(function, operands))
            value = value if value.dtype.kind in "fc" else np.zeros(())
            self._tiling.set_absent_value(value.astype(complex) if self.dtype.kind == "c" else value.real)

    def _blocks(self, holder):
        return (block for region in self._regions(holder) for block in blocks_of(region, BLOCK))

    def _compute(self, values_of):
        """Sets each block of this array, on which the ranks have just agreed, to values_of(block)."""
        def store(holder):
            for block in self._blocks(holder):
                self._store(Selection(block, self.shape), values_of(block), may_refuse=True)

        self._share_out(None, store)


_METHODS = {np.sum: "sum", np.vdot: "vdot", np.linalg.norm: "norm", np.transpose: "transpose", np.copy: "copy"}


@refused_together
def _fetched(operand):
    """A remote element becomes a number, and so agrees with that number on another rank."""
    return operand.get() if isinstance(operand, RemoteValues) else operand


def _operand(operand):
    if isinstance(operand, (np.matrix, np.ma.MaskedArray)):
        raise TypeError(f"a {type(operand).__name__} has arithmetic of its own: for a plain array's, pass np.asarray(x)")
    return operand if isinstance(operand, Arithmetic) else np.asarray(operand)


def _readable(operands, shape, tile, present, owners):
    """Collective. The operands for work that is shared out by such tiles. One that has just those is read where it lies."""
    def is_alike(x):
        return (x.shape, x.tile, list(x._owners), digest_of(x._tiling.present)) == (shape, tile, list(owners),
                                                                                    digest_of(present))

    return [x._settled() if isinstance(x, Arithmetic) and x._write_blocks and not is_alike(x) else x for x in operands]


def _is_sparse(operand):
    return isinstance(operand, Arithmetic) and operand._tiling.present is not None


def _present_in(function, operands, tiling):
    """Which of these tiles the result needs, or None for all. An absent tile times or over anything stays absent.
    For any other function it must be absent from all arrays, and the function must make zero of zeros."""
    if not any(map(_is_sparse, operands)):
        return None
    there = [x._tiling.pattern.on(tiling.shape, tiling.starts) if _is_sparse(x) else np.ones(tiling.grid, bool)
             for x in operands]
    if function is np.multiply:
        return there[0] & there[1]
    if function is np.true_divide:
        return there[0]
    if has_values(_of_zeros(function, operands)):
        return None
    return np.any([tiles for tiles, x in zip(there, operands) if _shape(x)], axis=0)


def _of_zeros(function, operands):
    """What the function makes of an element that is absent from all arrays."""
    def zero(x):
        return x._tiling.absent_value(x.dtype).reshape(1) if isinstance(x, Arithmetic) else np.zeros(1, x.dtype)

    with np.errstate(all="ignore"):
        return function(*(zero(x) if isinstance(x, Arithmetic) or _shape(x) else x for x in operands))


def _shape(operand):
    return operand.shape if isinstance(operand, Arithmetic) else np.shape(operand)


def _describe(*items):
    """What the ranks must agree on."""
    return tuple(("global", item._name) if isinstance(item, Arithmetic) else item for item in items)


def _start(operand, index):
    """Begins to fetch operand[index], and returns the function that waits for it."""
    if isinstance(operand, Arithmetic):
        return Reading(operand, Selection((*index, ...), operand.shape)).wait
    return lambda: operand[index] if np.ndim(operand) else operand


def _parts(operands, block):
    """What each operand contributes to a block of the shape to which they are broadcast."""
    def index(shape):
        return tuple(slice(None) if length == 1 else side for length, side in zip(shape, block[len(block) - len(shape):]))

    return [wait() for wait in [_start(x, index(_shape(x))) for x in operands]]
