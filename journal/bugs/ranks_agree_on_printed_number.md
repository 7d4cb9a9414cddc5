# Ranks agreed on a number by how NumPy prints it

**How it showed.** With NumPy 2, `x - a` was refused if `x` was 5.0 on one rank and a remote element of that value on another. Looking for its kind found a
wrong answer: with NumPy 1, `np.float32(0.1)` passed for 0.1, and each rank multiplied its tiles by its own number.

**Cause.** The ranks compare the `repr` of their operands. NumPy 2 puts the type in it, and NumPy 1 prints only as many digits as that type needs.

**Fix.** They compare the exact value, and the type that the operation works in. That type is needed for `a += x`, where NumPy 2 rounds otherwise for a
`np.float64` than for a `float` if `a` is narrower.

**Test.** `test_ranks_agree_on_a_number_by_its_value`, in `Bindings.PythonValues`; with NumPy 2, `test_an_element_before_a_global_array_agrees_with_its_number`.
