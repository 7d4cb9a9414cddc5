# `lowest_eigenpairs` gave an excited state if `maxiter` cut it short

**Found by** somebody else's reading of [the measured floor](rounding_floor_hides_eigenvalues.md), which had caused it. No release has it.

**How it showed.** With a faint state on a high diagonal and a small `maxiter`, the call gave 1 for 0, and raised nothing.

**Cause.** At `maxiter` it gave the best result that had passed the coarse floor, though the search that makes sure of it had not ended.

**Fix.** It raises `LinAlgError` then, as documented.

**Cost.** A problem whose first pass takes over a third of `maxiter`, and whose vectors rounding keeps stirring, now raises. That was not measured on the sets of problems.

**Test.** `test_a_search_that_maxiter_cuts_short_gives_no_answer`.
