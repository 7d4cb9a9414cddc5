# Four answers that were not NumPy's

**Found by.** A lead from an independent test of the Python package.

**How it showed.** `allreduce` added shapes (2, 6) and (6, 2). `1 / -a` had the wrong sign in absent tiles. `accumulate(1e50, scale=1e-30)`
into `float32` was infinite. With NumPy 1.24, `einsum` of `float32` and a number was `float64`.

**Cause.** Only the count was compared. An absent tile was always +0. The term was rounded before it was scaled. The type ignored NumPy 1's
rule for numbers.

**Fix.** The shape is in the reduction's signature. An array records the sign of its absent tiles' zero, element-wise functions compute it,
and saves keep it. A product that NumPy would take in a wider type is taken before the call. `np.result_type` sees local operands
themselves.

**What lost.** Giving `-a` all tiles could multiply its memory many times. A product with an array, and zeros that one rank writes, still
leave one sign for all absent tiles, as docs/einsum.md has it.

**Test.** `Bindings.PythonAgreement`, `Bindings.PythonLending`. The random test of contractions had demanded the wider type, and now takes
NumPy's.

**Cost.** None was measured.

**Attack.** An independent test compared small integers, operands without axes and remote scales with NumPy 1.24 and 2. [A product of two
numbers wrapped](python_product_of_numbers_wraps.md). The one sign has a price: after `b = -a`, the absent tiles of `b * negatives`, or of
`b` once a rank has put zeros there, read as -0.0. They were +0.0 before, as in NumPy.
