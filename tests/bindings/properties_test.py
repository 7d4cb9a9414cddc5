"""Python gives NumPy's answer or raises, whenever a node dies.

Hypothesis makes up programs. Each statement runs in a job and, with NumPy's arrays under the same names, here. Every
survivor must get the same answer, type and shape, and raise exactly where NumPy does. The numbers are small and whole,
so that sums are exact in any order. For a longer search, from a fresh seed: properties_test.py EXAMPLES
"""
import sys
import warnings

import hypothesis
import numpy as np
from hypothesis import strategies as st
from hypothesis.extra import numpy as npst
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, rule
from numpy.testing import assert_allclose, assert_array_equal

from puppets import Job

SUMMABLE = ["int32", "int64", "float32", "float64", "complex64", "complex128"]
STEPS = 60
LARGEST = 100  # An array with a larger element is replaced before the next step.
names = st.sampled_from("abc")
types = st.sampled_from(SUMMABLE + ["float64", "int8", "uint16", "bool"])
lengths = st.sampled_from([5, 5, 5, 7, 7, 1, 0])
shapes = st.one_of(st.tuples(lengths, lengths), st.tuples(lengths), st.tuples(lengths, lengths, lengths))
numbers = st.sampled_from([2, -3, 0, 2.0, 1j, True, np.float32(3), np.int64(2)])
seeds = st.integers(0, 999)

# Blocks and panels so small that these arrays have several.
PRELUDE = """
ferry.arithmetic.BLOCK, ferry.reading.WINDOW = 12, 4
vars(ferry.contraction_plan).update(BLOCK=12, PANEL=9, EDGE=2, LEAST=4, PIECE=4, MOVE=1)
local = lambda x: x.get() if isinstance(x, ferry.GlobalArray) else x
"""


def whole_numbers(seed, shape, dtype):
    real, imaginary = np.random.default_rng(seed).integers(-3, 4, (2, *shape))
    return np.asarray(real + 1j * imaginary if np.dtype(dtype).kind == "c" else abs(real) if dtype == "uint16" else real
                      ).astype(dtype)


def outcome(code, model, **variables):
    scope = {"np": np, "local": lambda x: x, "answer": None, **model, **variables}
    try:
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            exec(code, scope)
    except (TypeError, ValueError, IndexError, OverflowError) as error:
        return error
    model.update((name, scope[name]) for name in model)
    return scope["answer"]


def assert_same(found, expected, rounded=False):
    if isinstance(expected, Exception):
        assert isinstance(found, (TypeError, ValueError, IndexError, OverflowError)), f"{found!r}, and not {expected!r}"
    elif expected is None:
        assert found is None, repr(found)
    else:
        assert type(found) is type(expected), f"{found!r}, and not {expected!r}"
        assert (found.dtype, found.shape) == (expected.dtype, expected.shape), f"{found!r}, and not {expected!r}"
        assert_allclose(found, expected, rtol=1e-5) if rounded else assert_array_equal(found, expected)


class LikeNumPy(RuleBasedStateMachine):
    """The global arrays a, b and c, and s, which is one rank's part of a segment."""

    spare_jobs = {}  # By ranks per node. A job that has lost no node serves the next program too.

    def __init__(self):
        super().__init__()
        self.job, self.model = None, dict.fromkeys("abcs")

    def teardown(self):
        if self.job and len(self.job.run("crash_after(np.inf)")) == 3 * self.ranks_per_node:
            self.spare_jobs[self.ranks_per_node] = self.job
        elif self.job:
            self.job.end()

    def everyone(self, code, like=None, rounded=False, **variables):
        """A collective statement. `like` is NumPy's way to say it, if that differs."""
        expected = outcome(like or code, self.model, **variables)
        for found in self.job.run(code, **variables).values():
            assert_same(found, expected, rounded)

    def one_rank(self, data, name, code, like=None, **variables):
        """A rank that dies in a write may leave each element old or new, so the survivors then put that right."""
        rank, before = list(self.job.ranks)[data.draw(st.integers(0, 11)) % len(self.job.ranks)], self.model[name].copy()
        expected = outcome(like or code, self.model, **variables)
        answers = self.job.run(f"{code}\nferry.fence()", [rank], **variables)
        if answers:
            return assert_same(answers[rank], expected)
        self.everyone("ferry.agree(True)", like="pass")
        for found in self.job.run(f"answer = {name}.get()").values():
            assert np.all((found == before) | (found == self.model[name]))
        self.everyone(f"{name}[...] = x; ferry.agree(True)", like="pass", x=self.model[name])

    def index(self, data, name):
        return data.draw(npst.basic_indices(self.model[name].shape, allow_newaxis=True))

    def values(self, data, shape, dtype):
        """They can be broadcast to the shape."""
        return whole_numbers(data.draw(seeds), shape[data.draw(st.integers(0, len(shape))):], dtype)

    def operand(self, data, name):
        """A global array, a number or a local array, as code and the value of x in it."""
        local = st.builds(whole_numbers, seeds, st.sampled_from([self.model[name].shape, self.model[name].shape[-1:]]), types)
        return data.draw(st.one_of(st.tuples(names, st.none()), st.tuples(st.just("x"), st.one_of(numbers, local))))

    @initialize(data=st.data(), ranks_per_node=st.integers(1, 2), holder=st.integers(0, 2), doomed=st.integers(0, 2),
                dtype=st.sampled_from(SUMMABLE), steps=st.sampled_from(range(STEPS // 2)),
                calls=st.sampled_from(range(30)), fenced=st.booleans())
    def start(self, data, ranks_per_node, holder, doomed, dtype, steps, calls, fenced):
        self.job, self.ranks_per_node = self.spare_jobs.pop(ranks_per_node, None) or Job(3, ranks_per_node), ranks_per_node
        self.everyone(PRELUDE + "s = ferry.alloc((4, 5), x)[holder]", like="s = np.zeros((4, 5), x)", x=dtype, holder=holder)
        for name in "abc":
            self.make(data, name, data.draw(shapes), data.draw(types))
        self.may_die = range(doomed * ranks_per_node, (doomed + 1) * ranks_per_node)
        self.must_live = set(self.job.ranks) - set(self.may_die)
        self.steps_left, self.crash = steps, f"crash_after({calls}, {fenced})"

    @invariant()
    def crash_when_it_is_time(self):
        if self.job:
            if self.steps_left == 0:
                self.job.run(self.crash, [self.may_die[0]])
            self.steps_left -= 1

    @invariant()
    def arrays_are_equal(self):
        """Arrays with numbers that have grown, or are not whole, are checked and then replaced."""
        if not self.job:
            return
        assert self.must_live <= set(self.job.ranks)
        reader = [min(self.must_live)]
        for name, model in self.model.items():
            assert_same(self.job.run(f"answer = {name}.get()", reader)[reader[0]], model)
            if model.dtype != bool and not np.all((abs(model.astype(complex)) < LARGEST) & (model == model.round())):
                code = "s.put(x); ferry.agree(True)" if name == "s" else f"{name}.assign(x)"
                self.everyone(code, like=f"{name}[...] = x", x=whole_numbers(0, model.shape, model.dtype.name))

    # ---- Collectives ----

    @rule(data=st.data(), name=names, shape=shapes, dtype=types)
    def make(self, data, name, shape, dtype):
        tile = data.draw(st.none() | st.tuples(*(st.integers(2, 7) for _ in shape)))
        self.everyone(f"{name} = ferry.array(x, tile={tile})", like=f"{name} = x.copy()",
                      x=whole_numbers(data.draw(seeds), shape, dtype))

    @rule(data=st.data(), name=names, how=st.sampled_from(["fill(x.flat[0])", "fill_tiles(x.__getitem__)", "assign(x)"]))
    def fill(self, data, name, how):
        x = whole_numbers(data.draw(seeds), self.model[name].shape, self.model[name].dtype.name)
        self.everyone(f"{name}.{how}", like=f"{name}[...] = {'x.flat[0]' if 'flat' in how else 'x'}", x=x)

    @rule(data=st.data(), to=names, name=names, sign=st.sampled_from("+-*/"), swapped=st.booleans())
    def elementwise(self, data, to, name, sign, swapped):
        other, x = self.operand(data, name)
        left, right = (other, name) if swapped else (name, other)
        self.everyone(f"{to} = {left} {sign} {right}", x=x)

    @rule(data=st.data(), name=names, sign=st.sampled_from("+-*/"))
    def in_place(self, data, name, sign):
        other, x = self.operand(data, name)
        self.everyone(f"{name} {sign}= {other}", x=x)

    @rule(to=names, name=names, form=st.sampled_from(["-{}", "abs({})", "{}.copy()", "{}.T.copy()", "np.copy({})",
                                                      "{}.transpose(1, -1, 0).copy()", "np.transpose({}).copy()"]))
    def rearrange(self, to, name, form):
        self.everyone(f"{to} = {form.format(name)}")

    @rule(name=names, seed=seeds, dtype=types, sides=st.sampled_from([(7,), (4,), (1,), ()]),
          other=st.sampled_from(["ferry.array(x)", "ferry.array(x, tile=(2,) * x.ndim)", "x"]),
          form=st.sampled_from(["{0} @ {1}", "np.dot({0}, {1})", "{1}.T @ {0}.T", "{0}.T @ {0}"]))
    def product(self, name, seed, dtype, sides, other, form):
        if self.model[name].ndim < 3:
            self.everyone(f"answer = local({form.format(name, other)})", like=f"answer = {form.format(name, 'x')}",
                          x=whole_numbers(seed, (self.model[name].shape[-1], *sides), dtype))

    @rule(name=names, form=st.sampled_from(["{0}.sum()", "np.sum({0})", "np.linalg.norm({0})", "np.vdot({0}, {0} * 2)"]))
    def total(self, name, form):
        self.everyone(f"answer = {form.format(name)}", rounded="norm" in form)

    # ---- One rank ----

    @rule(data=st.data(), name=names, form=st.sampled_from(["[i]", ".get(i)", ".get(i, wait=False).wait()"]))
    def read(self, data, name, form):
        self.one_rank(data, name, f"answer = {name}{form}", like=f"answer = {name}[i]", i=self.index(data, name))

    @rule(data=st.data(), name=names, adds=st.booleans())
    def write(self, data, name, adds):
        index, model = self.index(data, name), self.model[name]
        x = self.values(data, model[index].shape, model.dtype.name)
        if adds and model.dtype.name in SUMMABLE:
            self.one_rank(data, name, f"{name}.accumulate(i, x, scale=2)", like=f"{name}[i] += 2 * x", i=index, x=x)
        else:
            self.one_rank(data, name, f"{name}[i] = x", i=index, x=x)

    @rule(data=st.data(), verb=st.sampled_from(["get", "put", "accumulate"]), rows=st.slices(4) | st.integers(-5, 4),
          columns=st.slices(5))
    def segment_slice(self, data, verb, rows, columns):
        index = tuple(slice(i.stop, i.start, -i.step) if isinstance(i, slice) and (i.step or 1) < 0 else i
                      for i in (rows, columns))
        x = self.values(data, (len(range(5)[index[1]]),), self.model["s"].dtype.name)
        like = {"get": "answer = s[i].copy()", "put": "s[i] = x", "accumulate": "s[i] += x"}[verb]
        self.one_rank(data, "s", "answer = s[i].get()" if verb == "get" else f"s[i].{verb}(x)", like, i=index, x=x)

    @rule(data=st.data(), verb=st.sampled_from(["get", "put", "accumulate"]),
          index=npst.arrays(bool, (4, 5)) | st.integers(1, 6).flatmap(lambda count: st.tuples(
              npst.arrays(int, count, elements=st.integers(0, 3)), npst.arrays(int, count, elements=st.integers(0, 5)))))
    def segment_elements(self, data, verb, index):
        like = {"get": "answer = s[i]", "put": "s[i]; s[i] = 2", "accumulate": "s[i]; np.add.at(s, i, 2)"}[verb]
        self.one_rank(data, "s", "answer = s.get_at(i)" if verb == "get" else f"s.{verb}_at(i, 2)", like, i=index)


if __name__ == "__main__":
    examples = int(sys.argv.pop()) if len(sys.argv) > 1 else None
    LikeNumPy.TestCase.settings = hypothesis.settings(
        max_examples=examples or 30, derandomize=examples is None, stateful_step_count=STEPS, database=None, deadline=None,
        suppress_health_check=list(hypothesis.HealthCheck), phases=[hypothesis.Phase.generate], print_blob=True)
    try:
        LikeNumPy.TestCase().runTest()
    finally:
        for job in LikeNumPy.spare_jobs.values():
            job.end()
