# The eigensolver took for rounding what it could resolve

**Found by** an independent test of [the fix before](excited_state_passes_for_lowest.md), which had also left a hidden state open.

**How it showed.** On a `float32` diagonal from 1 to 1e6, `lowest_eigenpairs` gave 1.33 for 0.996. b208ffd2 was right there. And it gave 1 for 0 if the
lowest state lived on a diagonal of 10,000.

**Cause.** No residual had to beat 200 roundings of the operator's norm, which is 24 for that matrix. But a product's rounding depends on the vector, and one that
avoids the large elements has far less. The stored products do keep the rounding of the random start, so merely going on would not help.
b208ffd2's start leant away from the large elements, yet it was wrong on 17 of 60 such matrices.

The hidden state has a second cause. The divisors damp it so well that a vector can meet the tolerance itself while it holds 4e-5 of that state.

**Fix.** The first three apply only where those 200 roundings exceed what `tol` asks for.

1. *The floor is measured.* Once the residuals are under it, the products are taken anew. Their change, with what the residuals have inside the basis, is the noise.
   Four times that is the next floor. The search ends when the floor no longer halves or is under the tolerance, and the values stand still.
   The floor stays above one rounding of the diagonal's first step, or a value of zero would be refined for hundreds of steps.
2. *A second search starts from the residuals,* if the diagonal is ten times higher than the values. The hidden state is much of a converged residual, though little of a random vector.
3. *Making sure has a limit:* three times the steps to the first pass, and 60. Then the best result that passed is given, unless the values have fallen since. At `maxiter` [it raises](maxiter_gives_unsure_eigenvalue.md).
4. *The divisors' shift* is no longer the residual's norm if that exceeds the spread of the values, and is never below the gap to the next levels.
5. *The small problem's small values are solved again by themselves,* since LAPACK gives them only to the rounding of the largest.

**What was tried.** The module itself ran on NumPy's arrays. There were 60 graded matrices in `float32` and 48 in doubles, up to 1e9 and 1e18, where wrong means off by a thousandth.
And there were 96 hidden states in each type, with gaps of 30 to 900 roundings of the norm. A cell has the wrong answers, and after a plus those that raised.

| Rule | Graded, `float32` | Hidden, `float32` | Graded, doubles | Hidden, doubles |
|---|--:|--:|--:|--:|
| b208ffd2 | 17 | 96 | 6 + 1 | about 72 + 5 |
| The fix before | 32 | 34 | 13 | about 47 + 18 |
| 1 | 0 | 7 | 2 | about 8 + 6 |
| 1, and a step with undivided residuals after each measurement | 0 | 2 | 5 + 3 | 5 + 13 |
| The same, and the first half of 4 | 0 | 4 | 6 | 2 + 8 |
| The same, and the small matrix sorted by its diagonal | 0 | 8 of 384 | 0 | 0 + 1 of 384 |
| The same, and 2 | 0 | 0 of 384 | 0 | 0 + 1 of 384 |
| The same without the undivided step | 1 | 0 of 384 | 0 | 0 + 1 of 384 |
| **All five, with the undivided step** | 0 | 0 | 0 | 0 |

"About" marks counts against LAPACK's values, which are themselves off at the smallest gaps. The later rows used exact ones.

New kinds of problem then broke that second search, and led to the rest:

- Graphs with many zero eigenvalues raised in 15 of 30 cases. Rounding mixes a converged vector with an unconverged one of the same value, and a shift near zero moves only the rows of the least element.
  Hence 3, and the second half of 4. With a tenth of that gap, 2 still raised.
- Sorting the small matrix helps only up to 25 rows, above which LAPACK divides and conquers. Penalties of 1e14 in doubles then failed where b208ffd2 had not. Hence 5.
  Its first form did not make the inner matrix Hermitian again, and gave false values of zero.
- An existing test then got vectors that were 3.7e-6 from orthogonal. The Gram-Schmidt passes were suspected, wrongly: LAPACK's `dsyevd` itself gave such vectors for a cluster in 30 rows. A QR now follows it.

The last check drew 290 new problems for each type, of the twelve kinds that had been used: graded, scaled, hidden, penalties, walls, singular, wells, tiny, tight tolerances, a diagonal of ones for an estimate, and more.

| | Wrong + raised, `float32` | Products | Wrong + raised, doubles | Products |
|---|--:|--:|--:|--:|
| b208ffd2 | 100 + 0 | 24,693 | 78 + 8 | 120,526 |
| The fix before | 46 + 0 | 36,191 | 37 + 15 | 132,377 |
| **Now** | 0 + 0 | 96,928 | 0 + 5 | 129,637 |

Those five have ones for an estimate of a graded diagonal, and b208ffd2 solves none of them.

**Cost.** The 28 plain problems of the fix before take 2.3 times its products in `float32`, and 14% more in doubles.

**What remains.** No method with only products can prove that nothing lies lower. In doubles, with penalties so large that the gaps are about one rounding of the norm, the outcome hangs on last bits:
before the QR was added, one of those 290 raised, and one was off by a twentieth of that rounding.
One problem of another draw, which b208ffd2 solved in 969 steps, needed more than the 1,000.

**Tests.** `test_large_elements_do_not_blur_small_eigenvalues` and a third case of `test_a_crash_anywhere_changes_no_bit`, in `tests/bindings/linalg_test.py`, and
[a story](../../tests/stories/high_diagonal_hides_lowest_eigenvalue.sh).
