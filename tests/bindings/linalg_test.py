"""ferry.linalg against SciPy, on random sizes, types and tiles, and with a node killed before every STEP-th call into
the library: linalg_test.py [STEP [SEED]]
"""
import itertools
import random
import sys
import unittest

import numpy as np
import scipy.linalg
from numpy.testing import assert_allclose, assert_array_equal

from puppets import Job

STEP, SEED = 173, 0
SMALL_BLOCKS = "vars(ferry.triangles).update(SHORTEST=2, LONGEST={}, KEPT=2); la = ferry.linalg"
IN_A_BLOCK = "a *= 0\nwith a.local_tiles(write=True) as tiles:\n for i, tile in tiles: tile[...] = x[i]\n r = {}"
MAKE = "a = ferry.array(A, tile=tile); b = ferry.array(B) if is_global else B"


def some_matrix(numbers, shape, dtype):
    values = numbers.normal(size=shape) + (1j * numbers.normal(size=shape) if np.dtype(dtype).kind == "c" else 0)
    return values.astype(dtype)


def positive(numbers, n, dtype):
    root = some_matrix(numbers, (n, n), dtype)
    return root @ root.conj().T + n * np.eye(n, dtype=dtype)


class LinearAlgebra(unittest.TestCase):
    def start(self, nodes, edge=5):
        job = Job(nodes, 1)
        self.addCleanup(job.end)
        self.answer_of(job, SMALL_BLOCKS.format(edge))
        return job

    def answer_of(self, job, code, **variables):
        """It must have the same bits on every rank."""
        first, *others = job.run(code, **variables).values()
        self.assertNotIsInstance(first, Exception, code)
        for other in others:
            np.testing.assert_equal(other, first, code)
        return first

    def test_factors_and_solves_are_scipys_through_crashes(self):
        chance, numbers, job = random.Random(SEED), np.random.default_rng(SEED), self.start(4)
        crashes = dict(zip((12, 30), chance.sample(range(4), 2)))
        for step in range(48):
            n, dtype, lower = chance.choice([1, 2, 7, 13, 20]), chance.choice("fddFD"), chance.random() < 0.5
            whole = positive(numbers, n, dtype)
            call = ["cholesky(a, lower)", "solve(a, b, lower=lower, assume_a='pos')", "cho_solve((a, lower), b)",
                    f"solve_triangular(a, b, {chance.choice('NTC')!r}, lower, {chance.random() < 0.3})"][step % 4]
            whole = whole / n + (np.triu(whole, 1) if lower else np.tril(whole, -1))  # That half must not be read.
            columns = chance.choice([(), (1,), (3,), (9,), (23,)])
            right = some_matrix(numbers, (n, *columns), chance.choice([dtype, "D"]))
            expected = eval(f"scipy.linalg.{call}", {"scipy": scipy, "a": whole, "b": right, "lower": lower})
            self.answer_of(job, MAKE, A=whole, B=right, is_global=chance.random() < 0.6, lower=lower,
                           tile=chance.choice([None, (3, 4), ([n // 3, 0, n - n // 3], n)]))
            if step in crashes:
                job.run(f"crash_after({chance.randrange(100)}, {step == 12})", [crashes[step]])
            with self.subTest(step=step, call=call):
                found, kept = self.answer_of(job, f"answer = la.{call}.get(), a.get()")
                self.assertEqual((found.shape, found.dtype), (expected.shape, expected.dtype))
                assert_allclose(found, expected, atol=100 * np.finfo(dtype).eps * abs(expected).max())
                assert_array_equal(kept, whole)
        self.assertEqual(len(job.ranks), 2)

    def test_empty_sparse_and_integer_matrices(self):
        job, x = self.start(2), np.kron(np.eye(2, dtype=int), [[4, 2], [2, 10]])
        for code, expected in {
                "la.cholesky(ferry.zeros((0, 0)))": np.zeros((0, 0)), "np.linalg.cholesky(a)": np.linalg.cholesky(x),
                "la.solve(ferry.zeros((0, 0)), [], assume_a='pos')": np.zeros(0),
                "la.solve_triangular(a, np.ones((4, 0)))": np.zeros((4, 0)),
                "la.cho_solve((la.cholesky(a, True, True, False), True), a, check_finite=False)": np.eye(4),
                "la.solve_triangular(a, np.triu(x), overwrite_b=True, check_finite=False)": np.eye(4),
                "la.solve(a, a, False, True, True, False, 'pos', True)": np.eye(4),
                "la.solve(a, a, assume_a='pos')": np.eye(4), "la.cholesky(a)": scipy.linalg.cholesky(x)}.items():
            for body in "r = {}", IN_A_BLOCK:
                found = self.answer_of(job, "a = ferry.array(x, tile=(2, 2), present=np.eye(2))\n" + body.format(code)
                                       + "\nanswer = r.get()", x=x)
                self.assertEqual((found.shape, found.dtype), (expected.shape, expected.dtype), code)
                assert_allclose(found, expected, atol=1e-15, err_msg=code)

    def test_eigenpairs_are_scipys_through_a_crash(self):
        numbers, job = np.random.default_rng(SEED), self.start(3)
        noise, ramp = positive(numbers, 60, "D") / 60, np.diag(np.arange(60.0))
        hidden = scipy.linalg.block_diag(ramp[:30, :30], 40 * np.eye(30) - 1.5)  # Its lowest has a high diagonal.
        for step, (matrix, k, call) in enumerate([
                (ramp + noise.real, 3, "a"), (-noise, 2, "a"), (ramp // 3, 4, "a"), (hidden, 2, "a"),
                ((ramp - noise).astype("F"), 1, "a"), (noise[:7, :7].real.astype("f"), 7, "a"), (np.eye(1), 1, "a"),
                ((1e-25 * (ramp - noise)).astype("F"), 2, "a"), ((1e25 * (ramp - noise.real)).astype("f"), 2, "a"),
                (ramp + noise + 1e10 * (ramp == 9), 2, "a"), (0 * ramp, 2, "a"),
                (ramp + noise, 2, "lambda x: a @ x, diagonal=a.diagonal()"), (ramp + noise, 1, "a, guess=A[:, :20]")]):
            if step == 1:
                job.run("crash_after(900)", [SEED % 3])
            with self.subTest(step=step):
                values, vectors = self.answer_of(
                    job, f"a = ferry.array(A); w, v = la.lowest_eigenpairs({call}, k=k); answer = w, v.get()", A=matrix,
                    k=k)
                expected, eps = scipy.linalg.eigvalsh(matrix), np.finfo(matrix.dtype).eps
                self.assertEqual((values.dtype, vectors.dtype), (expected.dtype, matrix.dtype))
                norm = abs(expected).max()
                assert_allclose(values, expected[:k], atol=1000 * eps * norm)
                assert_allclose(vectors.conj().T @ vectors, np.eye(k), atol=1000 * eps)
                residuals = (matrix @ vectors - vectors * values).astype(complex)
                self.assertLessEqual(np.linalg.norm(residuals, axis=0).max(),
                                     1.1 * max(eps**0.5 * abs(values).max(), 200 * eps * norm))
        self.assertEqual(len(job.ranks), 2)

    def test_no_excited_state_passes_for_the_lowest(self):
        numbers, job = np.random.default_rng(SEED), self.start(2)
        ramp, band = np.diag(np.arange(1.0, 41)), -np.eye(200, k=1) - np.eye(200, k=-1)
        states, bottom = np.linalg.qr(some_matrix(numbers, (40, 40), "D"))[0], scipy.linalg.eigvalsh(band)[0]
        mixed, fourfold = (states @ levels @ states.conj().T for levels in (ramp, (ramp - 1) // 4))
        for name, (matrix, k, guess) in {
                "an excited state": (mixed, 1, states[:, 1]), "more of them than k": (mixed, 1, states[:, 1:6]),
                "more missed than spares": (fourfold, 4, states[:, 4:8]),
                "a level above a band": (scipy.linalg.block_diag(bottom + 0.003, band).astype("f"), 1, None),
                "a high diagonal": (scipy.linalg.block_diag(ramp, 1000 * np.eye(2) - 500).astype("f"), 1, None),
        }.items():
            with self.subTest(name):
                values = self.answer_of(job, "answer = la.lowest_eigenpairs(ferry.array(A), k, guess=guess)[0]",
                                        A=matrix, k=k, guess=guess)
                expected = scipy.linalg.eigvalsh(matrix.astype(complex))
                assert_allclose(values, expected[:k], atol=1000 * np.finfo(matrix.dtype).eps * abs(expected).max())

    def test_large_elements_do_not_blur_small_eigenvalues(self):
        numbers, job = np.random.default_rng(SEED), self.start(2)
        noise = numbers.normal(size=(300, 300)) / 100
        graded = (np.diag(np.logspace(0, 6, 300)) + noise + noise.T).astype("f")
        # This state is so faint that the first search meets the tolerance without it.
        faint = scipy.linalg.block_diag(np.diag(np.arange(1.0, 151)), 2**17 * np.array([[1, -1], [-1, 1]])).astype("f")
        for name, (matrix, k) in {"a graded diagonal": (graded, 3), "a faint state": (faint, 1)}.items():
            with self.subTest(name):
                values = self.answer_of(job, "answer = la.lowest_eigenpairs(ferry.array(A), k)[0]", A=matrix, k=k)
                assert_allclose(values, scipy.linalg.eigvalsh(matrix.astype(float))[:k], atol=0.03)

    def test_a_search_that_maxiter_cuts_short_gives_no_answer(self):
        faint = scipy.linalg.block_diag(np.diag(np.arange(1.0, 151)), 2**17 * np.array([[1, -1], [-1, 1]])).astype("f")
        code = (
            "for steps in (9, 11, 13, 1000):\n"
            "    try:\n"
            "        answer = la.lowest_eigenpairs(ferry.array(A), maxiter=steps)[0]\n"
            "        break\n"
            "    except np.linalg.LinAlgError:\n"
            "        pass")
        assert_allclose(self.answer_of(self.start(1), code, A=faint), [0], atol=0.03)

    def test_a_crash_anywhere_changes_no_bit(self):
        numbers = np.random.default_rng(SEED)
        scene = dict(A=positive(numbers, 12, "d"), B=numbers.normal(size=(12, 2)), tile=None, is_global=True)
        graded = dict(scene, A=(scene["A"] / 50 + np.diag(np.logspace(0, 6, 12))).astype("f"))  # It takes two searches.
        for call, stride, given in (("la.solve(a, b, assume_a='pos')", STEP, scene),
                                    ("la.lowest_eigenpairs(a, 2)[1]", 5 * STEP, scene),
                                    ("la.lowest_eigenpairs(a, 1)[1]", 20 * STEP, graded)):
            answers = []
            for calls in itertools.count(stride // 2, stride):
                job = self.start(3, edge=3)
                self.answer_of(job, MAKE, **given)
                job.run(f"crash_after({calls}, fenced={len(answers) % 2})", [len(answers) % 3])
                answers.append(self.answer_of(job, f"r = {call}; crash_after(np.inf); answer = r.get()"))
                was_over = len(job.ranks) == 3
                self.doCleanups()
                if was_over:
                    break
            self.assertGreater(len(answers), 1)
            for answer in answers:
                assert_array_equal(answer, answers[-1], call)
            print(f"{call}: the same bits after each of {len(answers) - 1} crashes", flush=True)

    def test_every_rank_hears_what_is_wrong(self):
        job = self.start(3)
        self.answer_of(job, "a, ones, odd = ferry.array(x), np.ones(12), ferry.rank() == 2\n"
                            "def spoilt(i, j, value): y = x.copy(); y[i, j] = value; return ferry.array(y)\n"
                            "def lacking(*_): raise MemoryError('no room')", x=(x := 4 * np.eye(12) + 0.1))
        for code, words in {
                "la.cholesky(spoilt(7, 7, -1))": "minor of order 8", "la.cholesky(spoilt(0, 0, 0))": "minor of order 1",
                "la.cholesky(spoilt(2, 9, np.nan))": "NaN", "la.solve_triangular(a, ones * np.inf)": "NaN",
                "la.solve_triangular(spoilt(0, 11, np.inf), ones)": "NaN", "la.cholesky(x)": "ferry.array",
                "la.solve_triangular(spoilt(5, 5, 0), ones)": "singular: element 6", "la.solve(a, ones)": "assume_a",
                "la.cholesky(a.part[1:])": "square", "la.cho_solve((a, True), ones[1:])": "does not fit",
                "la.cholesky(a.astype('g'))": "astype", "np.linalg.solve(a, ones)": "ferry.linalg.solve",
                "la.cholesky(a, odd)": "rank 2 has lower = True, where rank 0 has lower = False",
                "la.solve_triangular(a, ones + odd)": "rank 2 has a local array",
                "la.solve_triangular(a, ones, 'X' if odd else 'N')": "`trans` is|another rank's arguments",
                "la.lowest_eigenpairs(a, 1 + odd)": "rank 2 has k = 2", "la.lowest_eigenpairs(a, 13)": "from 1 to 12",
                "la.lowest_eigenpairs(spoilt(0, 5, 9))": "not Hermitian", "la.lowest_eigenpairs(abs)": "diagonal",
                "la.lowest_eigenpairs(spoilt(0, 5, np.nan))": "NaN", "la.lowest_eigenpairs(-a, maxiter=1)": "converged",
                "la.lowest_eigenpairs(lambda v: v.get(), diagonal=ones)": "must give a global array",
                "ferry.tasks_of_a_call.Tasks((), None).run(5, lacking)": "no room|another rank"}.items():
            answers = job.run(code).values()
            for answer in answers:
                self.assertIsInstance(answer, Exception, code)
                self.assertRegex(str(answer), words, code)
            assert_allclose(self.answer_of(job, "answer = np.linalg.cholesky(a).get()"), np.linalg.cholesky(x))

    def test_a_task_that_raises_on_one_rank_raises_on_all_unless_that_rank_dies(self):
        for last_words, expected in ("raise MemoryError", MemoryError), ("crash_after(2); raise MemoryError", int):
            job = self.start(3)
            answers = job.run(f"""
done = ferry.zeros(7, int)
def work(task):
    if ferry.rank() == 1:
        done[6] = 1
        ferry.fence()
        {last_words}
    while not done.get(6):
        pass
    done[task] = 1
ferry.tasks_of_a_call.Tasks((), None).run(6, work)
answer = int(done.sum())""")
            self.assertTrue(all(isinstance(answer, expected) for answer in answers.values()), answers)
            self.assertTrue(expected is MemoryError or answers == {0: 7, 2: 7}, answers)


if __name__ == "__main__":
    STEP, SEED = (*map(int, sys.argv[1:3]), *(STEP, SEED)[len(sys.argv) - 1:])
    unittest.main(argv=sys.argv[:1] + sys.argv[3:])
