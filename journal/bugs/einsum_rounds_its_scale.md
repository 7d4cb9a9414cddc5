# einsum rounded its scale before it multiplied

**Found by** an independent test of plain use. Float32 of 1e-30 with `scale=1e50` gave infinities, where NumPy 1.24 gives 1e20. The release does the same.
The fix's test found the other end: a sum of 4e30 with `scale=1e-50` gave 0.

**Cause.** The scale was converted to the result's type first.

**Fix.** A finite scale that would become infinite raises `OverflowError`, as one does that is too large for integers. Any other is kept in the type in which NumPy
would multiply by it, and the product is rounded.

**What lost.** Multiplying by a large scale in the wider type too. NumPy 1 then returns that type, so a product beyond the result's own would still have been infinite.

**Cost.** Such a call needs an `out` of a wider type. Under NumPy 1, the last bit of a scaled number of single precision can differ from the release's.

**Test.** `tests/stories/einsum_rounds_its_scale.sh`.

**Attack.** An independent test tried 18 scales, among them long doubles, NaN and infinity, on real, complex and integer results. Each gave NumPy's value or `OverflowError`, but for one case: with an `out` without axes, 1e30 in single precision times 1e-50 is still 0, as in the release.
The tasks now multiply in the scale's own type if that is wider, and the story has such an `out` too.

**Attack.** An independent test of the fix for an `out` without axes made 1,200 calls on booleans, integers, reals and complex numbers, with and without `add` and a wider `out`. Each gave NumPy's value or raised, where 12 had been wrong. The story keeps its old cases, and fails without the fix.
