"""The rows of global arrays, each beside the same in one process of NumPy.

A small array is about 64 by 64, and a large one has the large size on each rank. The scene has the matrices `a` and
`b`, the vector `v` and the narrow matrix `w`; and `x`, which has b's values and is local on both sides.
"""

import contextlib
import importlib.util
import itertools
import math
import operator
import os
import sys
import types
from typing import Any

import ferry
import numpy as np
from cases import CASES, Action, Case, Plan, Prepared, add_numpy, numbers, same


def scene_of(side: int, seed: int, folder: str, values: Action) -> Any:
    a, b = (values(numbers((side, side), seed, stream)) for stream in (0, 1))
    return types.SimpleNamespace(a=a, b=b, x=b, v=numbers(side, seed, 2), w=numbers((side, 64), seed, 3), folder=folder,
                                 new_path=(f"{folder}-{number}" for number in itertools.count()))


def row(plan: Plan, calls: str, work: str, action: Action, plain: Action | None = None, *, place: str = "all",
        before: Action = lambda s: None, tile: tuple[int, int] | None = None, values: Action = lambda x: x) -> None:
    """`plain` is the same in NumPy, if that is spelt differently. Both must give the same answer, and leave the same
    `a`. An action whose answer takes time to fetch returns a function that does so. Only rank 0 checks.
    `values` makes each of `a` and `b` from a matrix of whole numbers."""
    in_numpy = plain or action

    def fetched(answer: Any) -> Any:
        return np.asarray(answer() if callable(answer) else answer)

    def add(size: str, side: int) -> None:
        @contextlib.contextmanager
        def prepare(folder: str) -> Prepared:
            def is_right(answer: Any) -> bool:
                if ferry.rank() != 0:
                    return True
                model = scene_of(side, plan["seed"], f"{folder}-model", values)
                right = in_numpy(model)
                return (right is None or same(fetched(answer), fetched(right))) and same(s.a.get(), model.a)

            s = scene_of(side, plan["seed"], folder, values)
            s.a, s.b, s.v, s.w = ferry.array(s.a, tile=tile), ferry.array(s.b, tile=tile), *map(ferry.array, (s.v, s.w))
            before(s)
            yield lambda: action(s), is_right

        given = f"{side}x{side}"
        CASES.append(Case("Python", calls, work, place, size, given, {"interface": "NumPy", "place": place}, prepare))
        add_numpy(work, place, size, lambda folder: scene_of(side, plan["seed"], folder, values), in_numpy)

    add("small", 58 + plan["small"])
    add("large", math.isqrt(plan["large"] * plan["ranks"]))


def assign(index: Any, values: Action) -> Action:
    def action(s: Any) -> None:
        s.a[index] = values(s)
        if isinstance(s.a, ferry.GlobalArray):
            ferry.fence()
    return action


def add_x(s: Any) -> None:
    s.a += s.x


def accumulate_x(s: Any) -> None:
    s.a.accumulate(..., s.x)
    ferry.fence()


def poll(reading: Any) -> Any:
    while not reading.test():
        pass
    return reading.wait()


def add_reads_and_writes(plan: Plan) -> None:
    def alone(calls: str, work: str, action: Action, plain: Action | None = None, **options: Any) -> None:
        row(plan, calls, work, action, plain, place="alone", **options)

    alone("GlobalArray.__getitem__", "a[0, 0], its own", lambda s: s.a[0, 0])
    alone("GlobalArray.__getitem__", "a[-1, -1], far", lambda s: s.a[-1, -1])
    alone("GlobalArray.__getitem__", "a[5, :]", lambda s: np.array(s.a[5, :]))
    alone("GlobalArray.__getitem__", "a[::2, ::2]", lambda s: np.array(s.a[::2, ::2]))
    alone("GlobalArray.__getitem__", "a[rows]", lambda s: s.a[np.arange(len(s.a))[::-4]])
    alone("GlobalArray.get", "a.get()", lambda s: s.a.get(), lambda s: s.a.copy())
    alone("GlobalArray.get", "a.get(), 32x32 tiles", lambda s: s.a.get(), lambda s: s.a.copy(), tile=(32, 32))
    alone("GlobalArray.__array__", "np.array(a)", lambda s: np.array(s.a))
    alone("Reading.test Reading.wait", "a.get(wait=False)", lambda s: poll(s.a.get(wait=False)), lambda s: s.a.copy())
    alone("GlobalArray.__setitem__ fence", "a[-1, -1] = 1", assign((-1, -1), lambda s: 1))
    alone("GlobalArray.__setitem__", "a[...] = x", assign(..., lambda s: s.x))
    alone("GlobalArray.accumulate", "a.accumulate(..., x)", accumulate_x, add_x)


def add_operators(plan: Plan, name: str, sign: str, step: int = -1, **options: Any) -> None:
    apply, update = getattr(operator, f"__{name}__"), getattr(operator, f"__i{name}__")
    row(plan, f"GlobalArray.__{name}__", f"a {sign} b", lambda s: apply(s.a, s.b), **options)
    row(plan, f"GlobalArray.__r{name}__", f"2 {sign} a", lambda s: apply(2, s.a), **options)
    row(plan, f"GlobalArray.__i{name}__", f"a {sign}= {step}", lambda s: update(s.a, step), **options)


def negate_tiles(s: Any) -> None:
    with s.a.local_tiles(write=True) as tiles:
        for _, tile in tiles:
            tile *= -1


def make_and_free(s: Any) -> Any:
    zeros = ferry.zeros(s.x.shape)
    first = zeros[0, 0] if ferry.rank() == 0 else None
    zeros.free()
    return first


def add_collectives(plan: Plan) -> None:
    for name, sign in ("add", "+"), ("sub", "-"), ("mul", "*"), ("truediv", "/"):
        add_operators(plan, name, sign)
    row(plan, "GlobalArray.__add__", "a + b, 32x32 tiles", lambda s: s.a + s.b, tile=(32, 32))
    row(plan, "GlobalArray.__neg__", "-a", lambda s: -s.a)
    row(plan, "GlobalArray.__abs__", "abs(a)", lambda s: abs(s.a))
    row(plan, "GlobalArray.__matmul__", "a @ w, of 64 columns", lambda s: s.a @ s.w)
    row(plan, "GlobalArray.__rmatmul__", "x[0] @ a", lambda s: s.x[0] @ s.a)
    row(plan, "GlobalArray.dot", "a.dot(v)", lambda s: s.a.dot(s.v))
    row(plan, "GlobalArray.sum", "a.sum()", lambda s: s.a.sum())
    row(plan, "GlobalArray.vdot", "np.vdot(a, b)", lambda s: s.a.vdot(s.b), lambda s: np.vdot(s.a, s.b))
    row(plan, "GlobalArray.norm", "a.norm()", lambda s: s.a.norm(), lambda s: np.linalg.norm(s.a))
    row(plan, "GlobalArray.copy", "a.copy()", lambda s: s.a.copy())
    row(plan, "GlobalArray.transpose", "a.T, copied", lambda s: s.a.transpose(), lambda s: s.a.T.copy())
    row(plan, "GlobalArray.assign", "a.assign(b)", lambda s: s.a.assign(s.b), assign(..., lambda s: s.b))
    row(plan, "GlobalArray.fill", "a.fill(7)", lambda s: s.a.fill(7))
    row(plan, "GlobalArray.fill_tiles", "a.fill_tiles(f)", lambda s: s.a.fill_tiles(s.x.__getitem__),
        assign(..., lambda s: s.x))
    row(plan, "GlobalArray.local_tiles", "negate local tiles", negate_tiles, assign(..., lambda s: -s.a))
    row(plan, "GlobalArray.seal GlobalArray.unseal", "seal and unseal", lambda s: (s.a.seal(), s.a.unseal()),
        lambda s: s.a.setflags(write=False) or s.a.setflags(write=True))
    row(plan, "GlobalArray.seal_firmly", "seal firmly and unseal", lambda s: (s.a.seal_firmly(), s.a.unseal()),
        lambda s: s.a.setflags(write=False) or s.a.setflags(write=True))
    row(plan, "zeros GlobalArray.free", "zeros, written", make_and_free, lambda s: np.full(s.x.shape, 0.0)[0, 0])
    row(plan, "array", "array(x)", lambda s: ferry.array(s.x), lambda s: s.x.copy())
    row(plan, "from_dataset", "from_dataset(x)", lambda s: ferry.from_dataset(s.x), lambda s: s.x.copy())


def add_functions(plan: Plan) -> None:
    row(plan, "einsum", "einsum ki,kj of w, w", lambda s: ferry.einsum("ki,kj", s.w, s.w), lambda s: s.w.T @ s.w)
    row(plan, "einsum", "einsum ij,ji of a, b", lambda s: ferry.einsum("ij,ji", s.a, s.b),
        lambda s: np.einsum("ij,ji", s.a, s.b))
    row(plan, "sum_over", "sum_over(a, 0)", lambda s: ferry.sum_over(s.a, 0), lambda s: s.a.sum(0))
    row(plan, "elementwise", "elementwise(sqrt, a)", lambda s: ferry.elementwise(np.sqrt, s.a), lambda s: np.sqrt(s.a))
    row(plan, "owner_of tiles_of", "owner and its tiles",
        lambda s: ferry.tiles_of(s.a, ferry.owner_of(s.a, (0, 0)) or 0)[0][0].start,
        lambda s: np.unravel_index(np.ravel_multi_index((0, 0), s.a.shape), s.a.shape)[0], place="alone")


def write_file(s: Any) -> Any:
    with open(f"{s.folder}.npy", "wb") as file:
        np.save(file, s.a)
        file.flush()
        os.fsync(file.fileno())
    return s.a


def read_file(s: Any) -> Any:
    if not hasattr(s, "written"):
        s.written = write_file(s)
    return np.load(f"{s.folder}.npy")


def save_array(s: Any) -> Any:
    s.a.save(s.folder)
    return lambda: ferry.open_save(s.folder)


def save_items(s: Any) -> Any:
    ferry.save(s.folder, a=s.a, step=1)
    return lambda: ferry.open_save(s.folder)["a"]


def to_zarr(s: Any) -> Any:
    ferry.to_zarr(s.a, path := next(s.new_path))
    return lambda: importlib.import_module("zarr").open(path)[...]


def to_hdf5(s: Any) -> Any:
    ferry.to_hdf5(s.a, path := next(s.new_path), "a")
    return lambda: importlib.import_module("h5py").File(path)["a"][...]


def add_files(plan: Plan) -> None:
    """The references are np.save, synced, and np.load."""
    row(plan, "GlobalArray.save", "a.save(path)", save_array, write_file)
    row(plan, "save", "save(path, a=a)", save_items, write_file)
    row(plan, "load", "load(path)", lambda s: ferry.load(s.folder), read_file, before=save_array)
    row(plan, "SavedArray.__getitem__", "open_save(path)[...]", lambda s: ferry.open_save(s.folder)[...], read_file,
        before=save_array, place="alone")
    row(plan, "SavedArray.__array__", "np.asarray(saved)", lambda s: np.asarray(ferry.open_save(s.folder)), read_file,
        before=save_array, place="alone")
    for package, export in ("zarr", to_zarr), ("h5py", to_hdf5):
        if importlib.util.find_spec(package):
            row(plan, export.__name__, f"{export.__name__}(a, path)", export, write_file)
        elif "cases" not in plan:
            print(f"{export.__name__} is left out, since Python has no {package}", file=sys.stderr)


def add_rows(plan: Plan) -> None:
    add_reads_and_writes(plan)
    add_collectives(plan)
    add_functions(plan)
    add_files(plan)
