# `lowest_eigenpairs` gave an excited state

**Found by** an independent test of b208ffd2.

**How it showed.** A scan over a field passed each ground state as the next guess. Once two levels had crossed, it gave -3.651 for -3.928, and raised nothing.
In `float32` it needed no guess, if a lone level lay just above a band.

**Cause.** It stopped once the first k residuals were small. That shows only that they are eigenpairs. An exact guess passed at the first step, before the random
vectors had moved. And the random start leant to the low diagonal, so it held little of a state that lives on a high one.

**Fix.** No method with only products can prove that nothing lies lower. These four together found all but the faintest:

1. Each guess widens the block, so that guesses never push random vectors out of it.
2. The next pair, and one more for each guess, must have a residual under a hundredth of its height above the last wanted value. In a tie it must be ten times
   better than a wanted one, but no better than doubles are by default.
3. It goes on while the residuals halve in two steps, down to that default. Quick steps are cheap, and a faint state shows only below the rest.
4. The start does not lean.

**What was tried.** On a copy of the method in NumPy, with 230 problems of about 300 rows: diagonal, dominant, degenerate, clustered, complex, shifted and graded
matrices and a ring of spins, from no guess, good guesses and exact excited states; lone levels above bands; and blocks whose lowest state has a diagonal of 10 to 10,000.
Wrong means off by over twice the allowed residual. Products count columns, in `float32`.

| Rule | Wrong in `float64` | In `float32` | Products, 28 plain problems | 72 with lone levels |
|---|--:|--:|--:|--:|
| b208ffd2 | 47 | 68 | 2,618 | 11,898 |
| 1, and 2 without the stricter tie | 0 | 14 | 3,039 | 15,400 |
| The same with a thousandth, which the next four have too | 0 | 14 | 3,042 | 15,400 |
| 1 and 2 | | 10 | 3,254 | 20,701 |
| 1, 2 and 3 | | 3 | 3,697 | 20,872 |
| The same, and only two vectors do not lean | | 1 | 3,601 | 21,356 |
| All four | 0 | 0 | 3,739 | 21,118 |
| **All four, with a hundredth** | 0 | 0 | 3,664 | 20,736 |

A tie that was a hundred times stricter in doubles too failed to converge on a cluster of eight. "The value less its residual lies above the result" is no rule:
a random vector meets it. A fresh search after the first would double the steps, and fall into the same traps.

**Cost.** In doubles the plain problems take 2% to 20% more products, by the seed. A dominant diagonal takes 17 steps for 11. Good guesses take twice the products
that they did, and in `float32` ten times, since most passed at once. They still save two fifths of the steps in doubles.

ferry itself, on one rank, gave LAPACK's values for 265 of these problems in either type, which was all that were tried.

**What remained,** until [the next fix](rounding_floor_hides_eigenvalues.md). With five other seeds, 6 of 1,150 answers in `float32` were wrong. Each missed a state on a diagonal of 1,000 or more that lay lower by
a ten-thousandth of the matrix's norm. It is no fault of that type: with a diagonal of 5e12, doubles miss such a state too, and ferry itself did in 16 of 16 problems with k = 1.
[A story](../../tests/stories/high_diagonal_hides_lowest_eigenvalue.sh) has both.

Somebody else then tried five more rules on the copy in NumPy. Each cell has 96 problems, with a gap of 500 to 900 roundings of the norm. In the *mixed* ones, half of the other levels lie about as high as that diagonal.

| Rule | Wrong in `float32` | In `float64` | Mixed, `float32` | Products in `float32`, not mixed |
|---|--:|--:|--:|--:|
| As it is | 11 | 73 | 7 | 4,601 |
| Two more spares | 26 | 91 | | 6,562 |
| The last spare is hardly divided | 8 | 52 | | 4,708 |
| One random vector leans to the high diagonal | 3 | 0 | 6 | 4,257 |
| The last two together | 0 | 0 | 8 | 4,401 |
| A second search, with the result as its guess | 1 | 0 | 0 | 11,015 |

None was kept. Leaning only moves the blind spot. The second search is the best, but takes two to four times the products, and still missed one.

**Test.** `test_no_excited_state_passes_for_the_lowest`, in `tests/bindings/linalg_test.py`.

The same test of b208ffd2 found that `check_finite`, `overwrite_a`, `overwrite_b` and `transposed` raised, though the calls were said to have SciPy's arguments. They are now taken.
