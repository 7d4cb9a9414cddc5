# A global array refused a `ctypes.c_double` as its quantum

**How it showed.** With no fault, `zeros`, `array` and `copy` raised `TypeError` for `quantum=ctypes.c_double(0.25)`, which `alloc` takes.
They had taken it too, until [they began to read their options early](lost_argument_leaves_ranks_behind.md).

**Cause.** That read used `c_double()`, which refuses a `c_double`. The field that `alloc` fills does not.

**Fix.** `zeros` reads the quantum through that same field.

**Test.** `test_a_global_array_takes_the_quantum_that_a_segment_takes`, in `Bindings.Python`. The 2,300 calls that found this
all give what they gave before the regression.

**Cost.** None is known. Speed was not measured.

**Attack.** A reviewer who did not write it gave `zeros` and `alloc` 23 quanta on two ranks: NumPy's and ctypes' numbers, fractions, text, NaN, infinity,
negative, huge and tiny ones, and a different form on each rank. Both took and refused the same ones, and no sum was wrong.
