# `a[0] += 1` went ahead in a compiled operator or subscript

**How it showed.** The rest of K21. Compiled `a[0] += 1` was not refused if Python had called that code as `counter += 1`, `counter[key]` or
`counter[key] = value`.

**Cause.** The nearest frame then runs an instruction that was taken for Python's own `a[i]`.

**Fix.** An operator is no longer taken for a subscript. And Python's own assignment neither reads nor adds, nor does its own read assign.
So a sum that was made during an assignment is compiled code's, and so is an assignment during a read.

Under `counter[key]` the element was handed out plain, and its sum cannot be seen. So there any NumPy scalar is refused for an element
that the same instruction has read, among the thread's last 4,096 reads since its last assignment.

**Test.** `test_compiled_code_cannot_do_so_as_an_operator_or_a_subscript`, in `Bindings.PythonValues`. It was not run with Cython itself.

**Cost.** A compiled `__getitem__` that does `a[i] = 2 * a[i]` is refused too, and must read with `a.get(i)`. Speed was not measured.

**Attack.** A reviewer who did not write it read it for plain Python that it might refuse wrongly, and found none. It ran only the test.
