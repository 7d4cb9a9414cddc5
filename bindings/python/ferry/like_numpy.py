"""What NumPy's ufuncs and functions do with a global array, in tables. Each gives NumPy's answer, or says what to use.

A call that is in a table is collective. One that is not raises at once, since a single rank may have made it.
"""

from __future__ import annotations

import inspect
import numbers
from functools import lru_cache, partial
from typing import Any

import numpy as np

from . import arithmetic, own_work, products, rearranging, reductions
from .agreement import require_agreement
from .arithmetic import operand
from .bad_calls import refused_together
from .late_warnings import after_the_work
from .products import largest
from .rearranging import ghost
from .tiled_array import Blueprint, TiledArray
from .values import RemoteValues

Function = Any  # NumPy's stubs give its functions no common type.
_signature_of = lru_cache(256)(inspect.signature)
_NOT_GIVEN = getattr(np, "_NoValue")  # The default of `keepdims` and others, which wrappers pass on.
WHOLE = "would fetch the whole array: if that is meant, pass np.asarray(a)"


def named(function: Function, name: str, **options: Any) -> Function:
    """The ranks compare a kernel's name, so that has its options."""
    def kernel(*blocks: Any, **out: Any) -> Any:
        return function(*blocks, **out)

    plain = (f"{key}={value.item() if isinstance(value, np.generic) else value}" for key, value in options.items())
    kernel.__name__ = f"{name}({', '.join(sorted(plain))})"
    return kernel


def power(x: Any, y: Any, out: Any = None) -> Any:
    """NumPy's operator has answers of its own, such as those of sqrt() for `x ** 0.5`."""
    return x ** y if out is None else np.power(x, y, out=out)


@after_the_work
@refused_together
def applied(ufunc: Any, *inputs: Any, out: Any = None, **options: Any) -> Any:
    """ufunc(*inputs, ...), where `out` is a tuple, as NumPy passes it."""
    # A remote element becomes a number, and so agrees with that number on another rank.
    inputs = tuple(x.get() if isinstance(x, RemoteValues) else x for x in inputs)  # type: ignore[attr-defined]
    count = getattr(ufunc, "nout", 1)
    if unknown := options.keys() - {"dtype"} | ({"out"} if out and count > 1 else set()):
        raise TypeError(f"with a global array, {ufunc.__name__}() takes no `{min(unknown)}`: use np.where(), "
                        "a.astype(), a.assign() or ferry.elementwise()")
    if options.get("dtype") is not None:
        ufunc = named(partial(ufunc, **options), ufunc.__name__, dtype=np.dtype(options["dtype"]))
    if count > 1:
        return tuple(applied(named(lambda *blocks: ufunc(*blocks)[each], ufunc.__name__, result=each), *inputs)
                     for each in range(count))
    if out is None:
        return arithmetic.elementwise(ufunc, *inputs, like=largest(inputs))
    if not isinstance(out[0], TiledArray):
        raise TypeError(f"a result in a local array {WHOLE}. For `x += a`, write `x = x + a`")
    if out[0]._awaits_assignment:
        own_work.keep_silent()
    return arithmetic.update(out[0], ufunc, *inputs)


def ufunc_call(ufunc: np.ufunc, method: str, inputs: tuple[Any, ...], options: dict[str, Any]) -> Any:
    if method == "__call__" and ufunc is np.matmul:
        return _call("matmul", products.matmul, inputs, options)
    if method == "__call__" and ufunc.signature is None:
        return applied(ufunc, *inputs, **options)
    if method == "outer":
        return _call("outer", partial(products.ufunc_outer, partial(applied, ufunc)), inputs, options)
    if method == "reduce" and ufunc in _REDUCED_BY:
        return _call("reduce", partial(reductions.reduced, _REDUCED_BY[ufunc]), inputs, {"axis": 0, **options})
    raise TypeError(f"numpy.{ufunc.__name__}{'' if method == '__call__' else '.' + method} {WHOLE}")


def function_call(function: Function, arguments: tuple[Any, ...], options: dict[str, Any]) -> Any:
    if function in _OF_SHAPE_AND_TYPE:
        return function(*(np.broadcast_to(np.zeros((), x.dtype), x.shape) if isinstance(x, TiledArray) else x
                          for x in arguments), **options)
    if function not in FUNCTIONS:
        instead = f". Otherwise use {INSTEAD[function]}" if function in INSTEAD else ""
        raise TypeError(f"{function.__module__}.{function.__name__} {WHOLE}{instead}")
    return _call(function.__name__, FUNCTIONS[function], arguments, options)


@after_the_work
@refused_together
def _call(name: str, ours: Function, arguments: tuple[Any, ...], options: dict[str, Any]) -> Any:
    """Our parameters are the first of NumPy's, or must be named. So no argument is taken for another."""
    options = {key: value for key, value in options.items()
               if value is not _NOT_GIVEN and (key not in ("out", "dtype") or value is not None)}
    try:
        _signature_of(ours).bind(*arguments, **options)
    except TypeError as mistake:
        raise TypeError(f"with a global array, {name}() takes {_parameters(ours)} ({mistake}). For more, use "
                        "a.assign(), np.where() or ferry.elementwise(), or pass np.asarray(a)") from None
    return ours(*arguments, **options)


def _parameters(function: Function) -> str:
    return ", ".join(name for name in _signature_of(function).parameters if not name.startswith("is_"))


def _elementwise(function: Function, *names: str) -> Function:
    """For a function with these first parameters. Its arrays are the operands."""
    def call(*arguments: Any, **options: Any) -> Any:
        given = signature.bind(*arguments, **options).arguments
        arrays = {name: x for name, x in given.items() if not isinstance(x, (numbers.Number, np.generic, type(None)))}
        if not any(isinstance(x, TiledArray) for x in arrays.values()) or function is np.where and len(given) < 3:
            raise TypeError(f"this call of {function.__name__}() {WHOLE}")
        constants = {name: x for name, x in given.items() if name not in arrays}

        def kernel(*blocks: Any) -> Any:
            values = {**constants, **dict(zip(arrays, blocks))}
            return function(*[values.pop(name) for name in names[:len(arguments)]], **values)

        return applied(named(kernel, function.__name__, **constants), *arrays.values())

    signature = inspect.Signature([inspect.Parameter(name, inspect.Parameter.POSITIONAL_OR_KEYWORD, default=None)
                                   for name in names])
    call.__signature__ = signature  # type: ignore[attr-defined]
    return call


def astype(a: TiledArray, dtype: Any, *, casting: Any = "unsafe", copy: bool = True) -> Any:
    dtype = np.empty(0, a.dtype).astype(dtype, casting=casting).dtype
    if dtype == a.dtype and not copy:
        return a
    return applied(named(lambda block: block.astype(dtype), "astype", dtype=dtype), a)


def _component(function: Function, val: TiledArray) -> Any:
    """np.real or np.imag, which give views in NumPy."""
    if function is np.real and val.dtype.kind != "c":
        return val
    result = applied(function, val)
    result.seal()
    return result


def _zeros_like(a: TiledArray, dtype: Any = None, *, shape: Any = None, is_dense: bool = False) -> Any:
    """It has the same tiles, and lacks the same."""
    dtype = a.dtype if dtype is None else dtype
    if shape is not None:
        return arithmetic.evenly(ghost(shape).shape, dtype, a).made(zeroed=True)
    blueprint = Blueprint(a.shape, dtype, tile=a.tile, present=None if is_dense else a._tiling.present)
    return blueprint.derived_from(a._tiling).made(zeroed=True)


def _full_like(a: TiledArray, fill_value: Any, dtype: Any = None, *, shape: Any = None) -> Any:
    values = fill_value
    if not isinstance(values, TiledArray):
        values = np.full(np.shape(values), values, a.dtype if dtype is None else dtype)
    if np.broadcast_shapes(values.shape, wanted := a.shape if shape is None else ghost(shape).shape) != wanted:
        raise ValueError(f"the shape {values.shape} does not fit into {wanted}")
    result = _zeros_like(a, dtype, shape=shape, is_dense=True)
    arithmetic.assign(result, values)
    return result


def _reshaping(function: Function) -> Function:
    def call(a: TiledArray, *arguments: Any, **options: Any) -> Any:
        if any(isinstance(x, (str, bytes)) and x not in ("C", b"C") for x in (*arguments, *options.values())):
            raise TypeError(f"{function.__name__}() of a global array takes only order='C': use a.T first")
        if options.get("copy") is False:
            raise ValueError("a global array cannot be reshaped without a copy")
        shape = function(ghost(a.shape), *arguments, **options).shape
        return rearranging.reshaped(a, shape, is_sealed=function is not np.ndarray.flatten)
    return call


def _transposing(function: Function) -> Function:
    return lambda a, *arguments, **options: arithmetic.transpose(
        a, function(ghost(range(a.ndim)), *arguments, **options).shape)


def _reduction(function: Function) -> Function:
    if function in (np.sum, np.nansum, np.prod, np.nanprod):
        return lambda a, axis=None, dtype=None, *, keepdims=False: reductions.reduced(
            function, a, axis, dtype, keepdims)
    return lambda a, axis=None, *, keepdims=False: reductions.reduced(function, a, axis, keepdims=keepdims)


def _allclose(a: Any, b: Any, rtol: Any = 1e-5, atol: Any = 1e-8, equal_nan: bool = False) -> bool:
    return bool(reductions.reduced(np.all, FUNCTIONS[np.isclose](a, b, rtol, atol, equal_nan)))


def _array_equal(a1: Any, a2: Any, equal_nan: bool = False) -> bool:
    def same(x: Any, y: Any) -> Any:
        return (x == y) | ((x != x) & (y != y)) if equal_nan else x == y

    if operand(a1).shape != operand(a2).shape:
        require_agreement(arithmetic.describe("array_equal", operand(a1), operand(a2)))
        return False
    return bool(reductions.reduced(np.all, applied(named(same, "array_equal", equal_nan=bool(equal_nan)), a1, a2)))


_OF_SHAPE_AND_TYPE = np.shape, np.ndim, np.size, np.result_type, np.iscomplexobj, np.isrealobj
_REDUCED_BY = {join: function for function, join in reversed(reductions.JOINED_BY.items())}
_ELEMENTWISE: dict[Function, str] = {
    np.where: "condition x y", np.clip: "a a_min a_max", np.round: "a decimals", np.around: "a decimals",
    np.isclose: "a b rtol atol equal_nan", np.nan_to_num: "x", np.angle: "z deg", np.sinc: "x", np.isposinf: "x",
    np.isneginf: "x", np.iscomplex: "x", np.isreal: "x"}

FUNCTIONS: dict[Function, Function] = {
    **{function: _elementwise(function, *names.split()) for function, names in _ELEMENTWISE.items()},
    **{function: partial(_component, function) for function in (np.real, np.imag)},
    **{function: _reduction(function) for function in reductions.JOINED_BY},
    **{function: partial(reductions.position, function) for function in (np.argmax, np.argmin)},
    **{function: _reshaping(function) for function in (np.reshape, np.ravel, np.squeeze, np.expand_dims,
                                                       np.ndarray.reshape, np.ndarray.flatten)},
    **{function: _transposing(function) for function in (np.transpose, np.swapaxes, np.moveaxis)},
    **{function: partial(rearranging.triangle, function) for function in (np.tril, np.triu)},
    **{getattr(np, name): getattr(products, name) for name in "dot vdot inner outer tensordot einsum".split()},
    **{getattr(np, name): getattr(rearranging, name) for name in "diagonal diag concatenate stack".split()},
    np.amax: _reduction(np.max), np.amin: _reduction(np.min),
    np.nanmax: _reduction(np.fmax.reduce), np.nanmin: _reduction(np.fmin.reduce),
    np.mean: reductions.mean, np.var: reductions.var, np.std: partial(reductions.var, is_root=True),
    np.trace: reductions.trace, np.linalg.norm: reductions.norm, np.allclose: _allclose, np.array_equal: _array_equal,
    np.zeros_like: _zeros_like, np.empty_like: _zeros_like, np.full_like: _full_like,
    np.ones_like: lambda a, dtype=None, *, shape=None: _full_like(a, 1, dtype, shape=shape),
    np.copy: lambda a, **options: a.copy(**options), astype: astype, getattr(np, "astype", astype): astype}

INSTEAD: dict[Function, str] = {
    np.hstack: "np.concatenate()", np.vstack: "np.concatenate()", np.flip: "a.part[::-1]", np.split: "a.part[i:j]",
    np.take: "a[indices]", np.put: "a[indices] = values", np.copyto: "a.assign()", np.average: "a.mean()",
    np.fill_diagonal: "a[i, i] = values, with i = np.arange(n)", np.diff: "a.part[1:] - a.part[:-1]",
    np.kron: "np.einsum()", np.linalg.multi_dot: "a @ b @ c"}
