"""Random loops on arrays with equal tiles, which ranks remember, against NumPy. Single ranks write in between,
without a fence, and nodes are killed: loops_test.py [JOBS [FIRST SEED]]
"""
import itertools
import os
import random
import sys
import unittest
from unittest import mock

import numpy as np
from numpy.testing import assert_array_equal

from puppets import Job

JOBS, FIRST_SEED = 8, 0
STEPS = 150
COLLECTIVE = ["{0} += 2 * {1}", "{0} -= {1}", "{0} *= -1", "{0} = {1} + 3 * {2}", "{0} = abs({1}) - row", "{0} += {0}",
              "{0} -= narrow", "answer = {0}.sum()", "answer = np.vdot({0}, {1})", "answer = np.vdot({0}, {1} - {2})",
              "answer = largest({0})"]
# Pairs of ferry's words and NumPy's.
RARE = [("{0}.fill(3)", "{0}[...] = 3"), ("{0}.assign({1})", "{0}[...] = {1}"), ("{0} = {1}.copy()",) * 2,
        ("ferry.einsum('ij,j->ij', {1}, row, out={0})", "{0}[...] = {1} * row"), ("{0} = {1} @ mixer",) * 2,
        ("ferry.einsum('ij,jk', {1}, mixer, out={0}, add=True)", "{0} += {1} @ mixer"),
        ("answer = ({0} @ row)[...].copy()",) * 2, ("answer = (column @ {0})[...].copy()",) * 2,
        ("{0}.seal(); {0}.unseal()", "pass"), ("ferry.zeros(3)", "pass"),
        ("{0}.free(); {0} = 0 * ones", "{0} = 0 * ones"),
        ("for task in ferry.tasks(6, outputs=[{0}] * sums): sums and {0}.accumulate(task, 1)", "{0}[:6] += sums")]
ALONE = [("{0}[i, j] = 5",) * 2, ("{0}[i] = row",) * 2, ("{0}[[i, 0], [j, 0]] = 7",) * 2, ("{0}[[i, 0]] = row",) * 2,
         ("sums and {0}.accumulate(i, row)", "{0}[i] += sums * row"),
         ("sums and np.add.at({0}, [i, i, 1], row)",) * 2]
PRELUDE = """
largest = lambda x: ferry.arithmetic.reduction("max", np.max, x, like=x, combine=np.maximum)
a, b, c, ones = (ferry.array(x, tile=tile) for x in (start, start + 1, -start, 1 + 0 * start))
alias = a
"""
ROOM = """
alone = lambda *shape: ferry.alloc(*shape, group=[ferry.rank()])
def room(allocate, least=0, most=2**9):
    while most - least > 1:
        try:
            getattr(allocate((middle := (least + most) // 2, 2**13)), "free", int)()
            least = middle
        except ferry.NoMemory:
            most = middle
    return least
"""
DROPPED = """
import ctypes
x, dropped = ferry.zeros(6), [ferry.zeros(6) for _ in range(4)]
handles = [each._segment._handle for each in dropped]
left = lambda: sum(ferry._c.lib.ferry_segment_size(handle, 0, ctypes.c_size_t()) == 0 for handle in handles)
"""
INTERRUPTED_FREE = """
import contextlib
from unittest import mock
def free(*arguments, call=ferry._c.lib.ferry_free_unused):
    status = is_late and call(*arguments)
    if ferry.rank() == 0 or not is_late:
        raise KeyboardInterrupt
    return status
del dropped
with mock.patch.object(ferry._c.lib, "ferry_free_unused", free), contextlib.suppress(KeyboardInterrupt):
    x + 1
"""
SLOW_READER = """
import concurrent.futures, sys, threading
arrived, go = threading.Event(), threading.Event()
def read():
    sys.setprofile(lambda frame, *_: frame.f_code.co_name == "persist" and (arrived.set(), go.wait()))
    return x[0]
reading = concurrent.futures.ThreadPoolExecutor().submit(read)
arrived.wait()
"""
INTERRUPTION = """
import itertools, sys
def update(x, after, lines):
    rounds, left, allreduce = [], itertools.count(lines - 1, -1), ferry._c.lib.ferry_allreduce_in_passing
    def trace(frame, event, _):
        if len(rounds) == after and event == "line" and next(left) == 0:
            raise KeyboardInterrupt
        return trace
    try:
        ferry._c.lib.ferry_allreduce_in_passing = lambda *all: rounds.append(allreduce(*all)) or rounds[-1]
        sys.settrace(trace)
        x += 1
    except KeyboardInterrupt:
        return True
    finally:
        sys.settrace(None)
        ferry._c.lib.ferry_allreduce_in_passing = allreduce
"""
TWO_INTERRUPTIONS = """
import itertools, signal, sys
def update(x, calls):
    rounds, left, allreduce = [], itertools.count(calls - 1, -1), ferry._c.lib.ferry_allreduce_in_passing
    def again(*_):
        if next(left) == 0:
            signal.raise_signal(signal.SIGINT)
    def interrupted(*arguments):
        rounds.append(allreduce(*arguments))
        if len(rounds) == 2 and calls:
            sys.setprofile(again)
            signal.raise_signal(signal.SIGINT)
        return rounds[-1]
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        ferry._c.lib.ferry_allreduce_in_passing = interrupted
        x += 1
    except KeyboardInterrupt:
        pass
    finally:
        ferry._c.lib.ferry_allreduce_in_passing = allreduce
    return next(left) < 0
def outlasting(*arguments):
    try:
        try:
            return update(*arguments)
        finally:
            sys.setprofile(None)
    except KeyboardInterrupt:
        return False
"""


def count_rounds(job, code):
    return set(job.run(f"before = ferry.bad_calls._entered.rounds\n{code}\n"
                       "answer = ferry.bad_calls._entered.rounds - before").values())


class Loops(unittest.TestCase):
    def start(self, nodes, ranks_per_node=1):
        job = Job(nodes, ranks_per_node)
        self.addCleanup(job.end)
        return job

    def run_well(self, job, code, ranks=None, **variables):
        answers = job.run(code, ranks, **variables)
        for answer in answers.values():
            self.assertNotIsInstance(answer, Exception, code)
        return answers

    def play(self, job, chance, ranks_per_node):
        dtype = np.dtype(chance.choice(["int64", "float64", "float32", "complex128", "int16"]))
        shape = chance.choice([(6, 5), (7, 4), (12, 12)])
        numbers = np.random.default_rng(chance.randrange(999)).integers
        start = numbers(-3, 4, shape).astype(dtype)
        constants = dict(row=numbers(-2, 3, shape[1]).astype(dtype), column=numbers(-2, 3, shape[0]).astype(dtype),
                         mixer=numbers(-1, 2, (shape[1],) * 2).astype(dtype), narrow=np.ones(shape, np.int8),
                         sums=dtype != np.int16)
        tile = chance.choice([None, None, (2, 3), shape, ([1, 0, shape[0] - 1], 2)])
        self.run_well(job, PRELUDE, start=start, tile=tile, **constants)
        model = dict(np=np, largest=np.max, a=start.copy(), b=start + 1, c=-start, ones=1 + 0 * start, **constants)
        model["alias"] = model["a"]
        doomed = chance.sample(range(4), 2)
        crashes = dict(zip(sorted(chance.sample(range(20, STEPS - 20, 40), 2)), doomed))
        safe = [rank for rank in job.ranks if rank // ranks_per_node not in doomed]

        def do(code, like, ranks=None, **variables):
            model.update(variables, answer=None)
            exec(like, model)
            for answer in self.run_well(job, code, ranks, **variables).values():
                assert_array_equal(answer, model["answer"], code)

        for step in range(STEPS):
            names, kind = chance.choices("abc", k=3), chance.random()
            if step in crashes:
                victim = crashes[step] * ranks_per_node
                job.run(f"crash_after({chance.randrange(150)}, {chance.random() < 0.5})", [victim])
            if kind < 0.15:
                do(*(words.format(*names) for words in chance.choice(ALONE)), [chance.choice(safe)],
                   i=chance.randrange(shape[0]), j=chance.randrange(shape[1]))
            if kind < 0.9:
                do(*[chance.choice(COLLECTIVE).format(*names)] * 2)
            else:
                if model["alias"] is model[names[0]]:
                    do(*["alias = ones"] * 2)
                do(*(words.format(*names) for words in chance.choice(RARE)))
            for name in "a", "b", "c", "alias":
                do(f"answer = {name}.get()", f"answer = {name}", [chance.choice(safe)])
                if abs(model[name]).max() > 30:
                    do(f"{name} *= 0; {name} += start", f"{name}[...] = start", start=start)
        self.assertEqual(list(job.ranks), safe)

    def test_random_loops_give_numpys_answers_through_two_crashes(self):
        for seed in range(FIRST_SEED, FIRST_SEED + JOBS):
            with self.subTest(seed=seed):
                self.play(self.start(4, ranks := 1 + (seed % 4 == 3)), random.Random(seed), ranks)
            self.doCleanups()

    def test_a_small_sum_takes_one_round_and_an_update_two(self):
        job = self.start(3)
        self.run_well(job, "x, p = ferry.zeros(4096), ferry.zeros(4096) + 1\nx += p")
        self.assertEqual(count_rounds(job, "for _ in range(10): x += p; x @ p"), {30})
        self.assertEqual(set(job.run("answer = x.sum()").values()), {4096 * 11})

    def test_a_matrix_times_a_vector_needs_no_array_for_partial_sums(self):
        job = self.start(4)
        self.run_well(job, "a, x = ferry.zeros((1024, 1024)) + 1, ferry.zeros(1024) + 1\ny = a @ x")
        self.assertEqual(count_rounds(job, "del y; y = a @ x"), {3})
        self.assertEqual(set(job.run("answer = y.sum()").values()), {2**20})

    def test_dropped_arrays_go_in_the_round_that_ends_a_call(self):
        job = self.start(3)
        self.run_well(job, DROPPED)
        self.assertEqual(count_rounds(job, "del dropped; y = x + 1"), {2})
        self.assertEqual(set(job.run("answer = left(), y.sum()").values()), {(1, 6)})

    def test_dropped_arrays_leave_the_same_room_whenever_a_rank_dies(self):
        rooms = set()
        for calls in itertools.count(0, 2):
            with mock.patch.dict(os.environ, FERRY_MEMORY="32MiB"):
                job = self.start(2, 2)
            self.run_well(job, ROOM + DROPPED.replace("(6)", "(2**16)"))
            job.run("ferry.barrier(); del dropped")
            if len(job.run(f"ferry.rank() == 2 and crash_after({calls})\ny = x + 1; crash_after(np.inf)")) == 4:
                break
            self.assertEqual(set(job.run("answer = y.sum()").values()), {2**16}, calls)
            rooms.add(job.run("y.free(); answer = left(), room(alone) if ferry.rank() == 0 else 0")[0])
            self.doCleanups()
        self.assertEqual([left for left, _ in rooms], [0], rooms)
        self.assertGreater(calls, 8)

    def test_an_interrupted_call_leaves_dropped_arrays_to_the_next(self):
        job = self.start(2)
        for is_late in False, True:
            self.run_well(job, DROPPED + INTERRUPTED_FREE, is_late=is_late)
            self.assertEqual(set(job.run("y = x + 1; answer = left(), y.sum()").values()), {(1, 6)})

    def test_a_loop_leaves_as_much_room_as_one_step(self):
        with mock.patch.dict(os.environ, FERRY_MEMORY="32MiB"):
            job = self.start(2)
        self.run_well(job, ROOM)
        for length in 2**15, 2**18:
            self.run_well(job, f"x = ferry.zeros({length})")
            rooms = []
            for steps in 1, 30:
                self.run_well(job, f"y = None\nfor _ in range({steps}): x += 2 * (x - x)\ny = x + 1")
                rooms.append([self.run_well(job, "answer = room(alone)", [0]),
                              self.run_well(job, "answer = room(ferry.alloc)")])
            self.assertEqual(*rooms)

    def test_another_thread_reads_old_values_or_new_ones(self):
        job = self.start(2)
        self.run_well(job, "x, one = ferry.zeros(6), ferry.zeros(6) + 1")
        self.run_well(job, SLOW_READER, [0])
        self.run_well(job, "x += 1; t, u = 77 * one, 77 * one")
        self.assertIn(self.run_well(job, "go.set(); answer = reading.result()", [0])[0], (0, 1))

    def test_an_interrupted_update_leaves_all_ranks_one_array(self):
        """Rank 0's handler raises at each line in turn, from the end of the last round on."""
        job = self.start(2)
        self.run_well(job, INTERRUPTION + "x = ferry.zeros(6, name='x')")
        for lines in range(1, 999):
            counted = self.run_well(job, "answer = update(x, after, lines * (ferry.rank() == 0))", after=2, lines=lines)
            self.assertEqual(set(job.run("answer = (*x.get(), x.name)").values()), {(*[lines] * 6, "x")}, lines)
            if not counted[0]:
                break
        self.assertGreater(lines, 10)

    def test_an_update_that_is_interrupted_twice_leaves_all_ranks_one_array(self):
        """Rank 0 gets a Ctrl-C in the last round, and another at each later call or return in turn."""
        job = self.start(2)
        self.run_well(job, TWO_INTERRUPTIONS + "x = ferry.zeros(6, name='x')")
        for calls in range(1, 999):
            came_twice = self.run_well(job, "answer = outlasting(x, calls * (ferry.rank() == 0))", calls=calls)[0]
            self.assertEqual(set(job.run("answer = (*x.get(), x.name, x.sum())").values()),
                             {(*[calls] * 6, "x", 6 * calls)}, calls)
            if not came_twice:
                break
        self.assertGreater(calls, 10)

    def test_a_write_counts_though_its_rank_dies_before_any_round(self):
        for code in "x.sum()", "(x + 0)[...].sum()":
            job = self.start(3)
            self.run_well(job, f"x = ferry.zeros(6)\nfor _ in range(25): {code}")
            job.run("x[...] = 1; crash_after(0, fenced=True); ferry.fence()", [2])
            self.assertEqual(job.run(f"answer = {code}"), {0: 6, 1: 6})

    def test_old_values_give_no_warning_and_new_ones_do(self):
        job = self.start(2)
        self.run_well(job, "import warnings; warnings.simplefilter('error')\n"
                           "x = ferry.zeros(2)\nfor _ in range(25): x + 1")
        self.run_well(job, "x[...] = 2", [0])
        self.assertEqual(job.run("answer = (1 / x).sum()"), {0: 1, 1: 1})
        self.run_well(job, "x *= 0")
        self.assertEqual(set(map(type, job.run("1 / x").values())), {RuntimeWarning})

    def test_a_refused_update_changes_nothing(self):
        job = self.start(3)
        self.run_well(job, "x, y = ferry.zeros(6), ferry.zeros(6)\nfor _ in range(25): x += 1; y += 1")
        for code in "x += ferry.rank()", "z = (x, y)[ferry.rank() % 2]; z += 1", "y.free(); x += y", "x.seal(); x += 1":
            for answer in job.run(code).values():
                self.assertIn(type(answer).__name__, ("ArgumentError", "StateError"), code)
            self.assertEqual(set(job.run("answer = x.sum(), x[...].sum()").values()), {(150, 150)}, code)


if __name__ == "__main__":
    JOBS, FIRST_SEED = (*map(int, sys.argv[1:]), *(JOBS, FIRST_SEED)[len(sys.argv) - 1:])
    unittest.main(argv=sys.argv[:1])
