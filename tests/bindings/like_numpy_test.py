"""Each call in the tables of like_numpy.py against NumPy, on random types, tiles and values, while nodes are killed:
like_numpy_test.py [JOBS [FIRST SEED]]
"""
import random
import re
import sys
import unittest
import warnings

import numpy as np
from numpy.testing import assert_allclose, assert_array_equal

import ferry
from puppets import Job

JOBS, FIRST_SEED = 2, 0
# a and b are global arrays of one shape, v is a global vector as long as their last axis, and x and row are local.
# These give the same values as NumPy. `P[...]` is `.part[...]`, and for NumPy a plain index.
EXACT = """
a + v | a - x | x * a | a / 2 | a // 2 | 7 // a | a % 3 | a ** 2 | a ** 0.5 | divmod(a, 2)[1] | -a | +(1 * a)
a & b | a ^ 1 | a << 1 | a >> 1 | (a > 0).__or__(b < 0) | a == b | a != 0 | x == a | x != a | a < v | a <= 1 | 0 < a
abs(a) | ~a | a >= row | np.maximum(a, b) | np.isnan(a) | np.modf(a)[0] | np.frexp(a)[1] | np.add(a, b, dtype=complex)
np.subtract.outer(v, a) | np.maximum.outer(row, v) | np.logical_and(x, a)
np.where(a > 0, a, b) | np.where(x > 0, v, 0.5) | np.where(a, 1, 0) | np.clip(a, -1, v) | a.clip(max=1) | a.round(-1)
np.round(a) | np.around(a, decimals=1) | np.isclose(a, b, atol=1) | np.nan_to_num(a) | np.isposinf(a) | np.isneginf(a)
np.iscomplex(a) | np.isreal(a) | a.real | np.imag(a) | a.conj() | np.conj(a) | a.astype(complex) | a.astype(bool)
a.astype("f4", casting="safe") | np.allclose(a, b) | np.allclose(a, a, equal_nan=True) | np.array_equal(a, b)
np.array_equal(a, a) | np.array_equal(a, a, equal_nan=True) | np.array_equal(v, x)
a.max(axis, keepdims=keep) | a.min(axis=axis) | np.amax(a) | np.amin(a, one) | np.nanmax(a, axis) | np.nanmin(a)
a.any(axis) | np.all(a, axis, keepdims=keep) | np.count_nonzero(a, axis) | np.maximum.reduce(a) | np.add.reduce(a > 0)
a.argmax() | np.argmin(a, one, keepdims=keep) | a.argmax(one) | a.argmin(keepdims=True)
aP[index] | aP[index] * 2 + bP[index] | a.reshape(shape) | a.reshape(-1, 2) | np.reshape(a, (1, -1)) | a.ravel()
np.ravel(a) | a.flatten() | a.squeeze() | np.expand_dims(a, one) | a.swapaxes(one, -1) | np.moveaxis(a, 0, one)
np.transpose(a) | np.copy(a) | a.diagonal(k, one, -1) | np.diagonal(a) | np.diag(v, k) | np.diag(a, k)
np.tril(a + x[None], k)
np.concatenate([a, x, b], one) | np.concatenate([row, v]) | np.stack([x, a, b], one)
np.zeros_like(a) | np.zeros_like(a, "i2", shape=3) | np.ones_like(a, bool) | np.full_like(a, 2.5) | np.full_like(a, row)
np.empty_like(a).shape | np.shape(a) | np.ndim(a) | np.size(a) | np.iscomplexobj(a) | np.triu(a.reshape(1, *a.shape))
np.add(a, 1, out=b) | np.negative(v, out=a) | a.__ipow__(2) | a.__ifloordiv__(b) | a.__iand__(b)
"""
# These may round otherwise.
CLOSE = """
np.exp(a) | 2 ** a | np.arctan2(a, v) | np.angle(a, deg=True) | np.sinc(a)
a.sum(axis) | np.sum(a, axis, keepdims=keep) | a.sum(one, complex) | np.nansum(a, axis) | (a != 0).prod(axis)
np.nanprod(v) | a.mean(axis, keepdims=keep) | np.mean(a) | a.var(axis, ddof=1) | np.std(a, axis, keepdims=keep)
a.trace(k) | np.trace(a, 0, one, -1) | a.norm() | np.linalg.norm(a, axis=one, keepdims=keep)
"""
# BLAS has its own ways with infinities, so these get finite numbers.
PRODUCTS = """
np.matmul(a, v) | a @ b.swapaxes(-1, -2) | row @ a.swapaxes(-1, -2) | np.dot(a, b.swapaxes(-1, -2))
np.inner(a, b) | np.outer(v, row) | np.vdot(x, a) | np.tensordot(a, b, (one, one)) | np.tensordot(a, v, 1)
np.einsum("...i,i", a, v) | np.einsum("...i->i...", a) | np.einsum("i,j,j,k->ki", v, row, v, v)
np.einsum("i,i,i", v, row, v, optimize=True)
"""
STORES = "aP[index] = bP[index] | aP[index] = 1 | aP[index] += 1 | aP[..., ::-1] = a | aP[..., :] = v"
CALLS = [(call.strip(), table) for table in (EXACT, CLOSE, PRODUCTS, STORES) for call in re.split(r"\||\n", table)
         if call.strip()]
TYPES = "? i1 u2 i8 f2 f4 f8 f8 f8 c8 c16".split()
MAKE = "a, b, v = (ferry.array(values, **options) for values, options in arrays)"


def some_array(chance, shape, dtype, *, is_finite, may_be_sparse):
    """Its values, and the options of its global array."""
    numbers = np.random.default_rng(chance.randrange(2**32))
    values = numbers.integers(-3, 4, shape) + (1j * numbers.integers(-2, 3, shape) if dtype[0] == "c" else 0)
    values = np.asarray(abs(values) if dtype[0] == "u" else values).astype(dtype)
    if dtype[0] == "f" and not is_finite and values.size and chance.random() < 0.4:
        values.flat[numbers.integers(values.size, size=2)] = chance.choices([np.nan, np.inf, -np.inf], k=2)
    if chance.random() < 0.25:
        return values, {}
    if chance.random() < 0.4:
        return values, {"tile": [chance.randint(1, 4) for _ in shape]}
    tile = [np.diff([0, *sorted(chance.choices(range(length + 1), k=2)), length]).tolist() for length in shape]
    present = numbers.random([3] * len(shape)) < (0.6 if may_be_sparse and chance.random() < 0.6 else 1)
    there = present
    for axis, lengths in enumerate(tile):
        there = there.repeat(lengths, axis)
    return np.where(there, values, np.zeros((), dtype)), {"tile": tile, "present": present}


def some_case(chance, call, table):
    shape = [chance.choice([0, 1, 2, 3, 4, 5, 6, 7] + [4, 6] * 3) for _ in range(chance.choice([1, 2, 2, 2, 3]))]
    dtype, axes = chance.choice(TYPES), range(-len(shape), len(shape))
    # An absent tile takes no values, and is an exact zero in a product.
    how = {"is_finite": table is PRODUCTS,
           "may_be_sparse": table is not STORES and not re.search(r"out=|__i|x \* a", call)}
    arrays = [some_array(chance, each, chance.choice([dtype] * 3 + [chance.choice(TYPES)]), **how)
              for each in (shape, shape, shape[-1:])]
    x = some_array(chance, shape, dtype, **how)[0]
    index = [chance.choice([slice(*chance.choices([None, None, -2, 1, 5], k=2), chance.choice([1, 1, -1, 2, -3])),
                            slice(1, None), chance.randrange(-1, 2)]) for _ in shape]
    index.insert(chance.randrange(len(index) + 1), chance.choice([..., ..., None]))
    index += [...] * (... not in index)
    return arrays, dict(x=x, row=some_array(chance, shape[-1:], dtype, **how)[0], k=chance.randint(-2, 2),
                        axis=chance.choice([None, chance.choice(axes), tuple(chance.sample(axes, 2)), ()]),
                        one=chance.choice(axes), keep=chance.random() < 0.5, index=tuple(index),
                        shape=chance.sample(shape + [1], len(shape) + 1))


class Comparisons(unittest.TestCase):
    def start(self, nodes):
        job = Job(nodes, 1)
        self.addCleanup(job.end)
        return job

    def compare(self, job, call, table, arrays, variables):
        """Whether NumPy has an answer."""
        code = f"{call}; r = a" if table is STORES else f"r = {call}"
        model = {"np": np, **variables, **{name: values.copy() for name, (values, _) in zip("abv", arrays)}}
        try:
            with warnings.catch_warnings():
                warnings.simplefilter("ignore")
                exec(code.replace("P[", "[").replace("a.norm()", "np.linalg.norm(a)"), model)
            expected = np.asarray(model["r"])
        except (TypeError, ValueError, IndexError, OverflowError):
            expected = None
        answers = job.run(f"{code.replace('P[', '.part[')}\nanswer = np.array(r), type(r).__name__", **variables)
        first = next(iter(answers.values()))
        for answer in answers.values():
            if expected is None:
                self.assertIsInstance(answer, (TypeError, ValueError, IndexError, OverflowError, ferry.Error))
                continue
            self.assertNotIsInstance(answer, Exception)
            found, kind = answer
            self.assertEqual((found.shape, found.dtype), (expected.shape, expected.dtype))
            self.assertEqual(kind == "GlobalArray", isinstance(model["r"], np.ndarray) and expected.ndim > 0, kind)
            assert_array_equal(found, first[0])
            if table in (CLOSE, PRODUCTS) and found.dtype.kind in "fc":
                rounding = 30 * np.finfo(found.dtype).eps
                assert_allclose(found, expected, rtol=rounding, atol=rounding)
            else:
                assert_array_equal(found, expected)
        return expected is not None

    def test_each_call_gives_numpys_answer_through_crashes(self):
        for seed in range(FIRST_SEED, FIRST_SEED + JOBS):
            chance, job = random.Random(seed), self.start(4)
            job.run(f"ferry.arithmetic.BLOCK = {5 if seed % 2 else 2**18}")
            crashes = dict(zip(chance.sample(range(10, len(CALLS) - 10, 25), 2), chance.sample(range(4), 2)))
            for step, (call, table) in enumerate(chance.sample(CALLS, len(CALLS))):
                for _ in range(4):  # Until NumPy has an answer.
                    arrays, variables = some_case(chance, call, table)
                    fuse = ""
                    if step in crashes:
                        victim, calls = crashes.pop(step), chance.randrange(40)
                        fuse = f"\nif ferry.rank() == {victim}: crash_after({calls}, fenced=step % 2)"
                    self.assertFalse(any(job.run(MAKE + fuse, arrays=arrays, step=step).values()))
                    with self.subTest(seed=seed, call=call, arrays=arrays, **variables):
                        if not self.compare(job, call, table, arrays, variables):
                            continue
                    break
            self.assertEqual(len(job.ranks), 2)
            self.doCleanups()

    def test_every_function_is_among_those_calls(self):
        names = {function.__name__ for function in ferry.like_numpy.FUNCTIONS
                 if "linalg" not in str(getattr(function, "__module__", ""))} - {"reduce", "round_"}
        self.assertEqual(names - set(re.findall(r"\.(\w+)", EXACT + CLOSE + PRODUCTS)), set())

    def test_refusals_say_what_to_use_and_change_nothing(self):
        job = self.start(3)
        job.run("x = np.arange(16.0).reshape(4, 4); a = ferry.array(x); odd = ferry.rank() == 1\n"
                "s = ferry.array(np.eye(4), tile=(2, 2), present=np.eye(2))")
        for code, words in {
                "np.sort(a)": "np.asarray", "np.diff(a)": "a.part", "np.add.accumulate(a)": "np.asarray",
                "np.dot(a, 2)": r"a \* x", "np.where(a)": "np.asarray",
                "x += a": "x = x \\+ a", "np.exp(a, where=x > 0, out=a)": "np.where",
                "a.sum(0, None, a)": "a.assign", "np.round(a, 0, a)": "a.assign", "a.max(initial=0)": "axis, keepdims",
                "a.reshape(16, order=b'F')": "a.T", "a.ravel(b'F')": "a.T",
                "a.reshape(16, order='F')": "a.T", "np.linalg.norm(a, 2)": "Frobenius", "bool(a > 0)": "a.any",
                "np.ma.ones(4) < a": "read it first", "a.part[[0, 1]]": "integers, slices", "a.part[0] = a": "not fit",
                "a[a > 1] = 0": "np.where", "a[a > 1]": "np.where", "a.accumulate(a.part[0] > 1, 1)": "np.where",
                "a.part[0][0] = 1": "seal", "a.reshape(-1)[0] = 1": "seal", "a.diagonal().fill(0)": "seal",
                "np.einsum('ii->i', a)[0] = 1": "seal", "s.part[:, 1:3] = 2": "absent",
                "a.part[int(odd)] = 0": r"rank 1 has the index = \[slice\(1, 2.*rank 0 has the index = \[slice\(0, 1",
                "a.max(int(odd))": r"rank 1 has axis = \[1\], where rank 0 has axis = \[0\]",
                "a.std(ddof=int(odd))": "rank 1 has ddof = 1, where rank 0 has ddof = 0",
                "a.mean(keepdims=odd)": "rank 1 has keepdims = True", "a.round(1 + odd)": r"rank 1 has .*decimals=2",
                "(np.sin if odd else np.cos)(a, out=a)": "rank 1 has sin, where rank 0 has cos",
                "a **= 2 + (ferry.rank() == 0)": "rank 0 has 3, where rank 1 has 2",
                "x + odd == a": r"rank 1 has a local array of float64 \(4, 4\)",
                "np.add(a, 1, out=s if odd else a)": "rank 1 has the global array",
                "a.reshape(2 + 2 * odd, -1)": r"rank 1 has shape = \[4, 4\], where rank 0 has shape = \[2, 8\]",
                "a.sum(2 * odd)": "out of bounds|another rank's arguments"}.items():
            for answer in job.run(code).values():
                self.assertIsInstance(answer, Exception, code)
                self.assertRegex(str(answer), words, code)
            for answer in job.run("answer = np.array_equal(a, x), np.array_equal(s, np.eye(4))").values():
                self.assertEqual(answer, (True, True), code)

    def test_numpys_own_default_counts_as_none_given(self):
        answers = self.start(2).run("a = ferry.zeros((4, 4))\nanswer = [np.shape(reduce(a, keepdims=np._NoValue)) "
                                    "for reduce in (np.sum, np.max, np.mean, np.var, np.argmax)]")
        self.assertEqual(list(answers.values()), [[()] * 5] * 2)

    def test_no_rank_holds_a_whole_array(self):
        job = self.start(2)
        job.run("import tracemalloc; ferry.arithmetic.BLOCK = 2**12; a = ferry.zeros((512, 512)) + 1")
        for code in ("a.max(0)", "a.std(1)", "a.argmin()", "a.reshape(8, -1)", "a.part[::-1]", "a.part[::-1] = a",
                     "np.where(a > 0, a, 0)", "a.trace()", "np.stack([a, a])", "np.allclose(a, a)"):
            for peak in job.run(f"tracemalloc.start(); {code}; answer = tracemalloc.get_traced_memory()[1]\n"
                                "tracemalloc.stop()").values():
                self.assertLess(peak, 512 * 512 * 8 / 4, code)

    def test_the_stores_of_an_open_block_count(self):
        job = self.start(3)
        for code in "a.max(0)", "a.argmax(1)", "a.reshape(-1)", "a.diagonal()", "np.concatenate([a, a])", "np.tril(a)":
            answers = job.run("a = ferry.zeros((6, 6))\nwith a.local_tiles(write=True) as tiles:\n"
                              f" for index, tile in tiles: tile[...] = x[index]\n r = {code}\nanswer = r.get()",
                              x=(x := np.arange(36.0).reshape(6, 6) % 7))
            for answer in answers.values():
                assert_array_equal(answer, eval(code, {"np": np, "a": x}), code)


if __name__ == "__main__":
    JOBS, FIRST_SEED = (*map(int, sys.argv[1:3]), *(JOBS, FIRST_SEED)[len(sys.argv) - 1:])
    unittest.main(argv=sys.argv[:1] + sys.argv[3:])
