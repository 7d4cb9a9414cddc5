# `a[0] += 1` lost updates in compiled code (K21)

**How it showed.** The statement raises in Python. Compiled by Cython it read, added and assigned, and lost other ranks' updates.

**Cause.** The guard read the bytecode of the nearest Python frame, and compiled code has no frame.

**Fix.** A caller that is no subscript of Python's own gets the element as a subclass of its NumPy type, which notices `+=` and its
like. To assign that very sum to the same element is refused. NumPy makes no subclass of truth values and times. So one of those that
such a caller has read since the thread's last assignment cannot be assigned a NumPy scalar by such a caller.

**Test.** `test_compiled_code_cannot_update_an_element_in_place` and `test_an_element_that_was_read_can_be_assigned`, in
`Bindings.PythonValues`.

**Cost.** In compiled code, `x = a[i]; x += 1; a[i] = x` makes the same calls and is refused too, and `type(a[i])` is that subclass.
Speed was not measured.

**Attack.** A reviewer who did not write it broke the first fix, which refused any assignment to an element that had been read during
the same instruction of the nearest Python frame. Correct programs raised: a compiled `a[i] = 2 * a[i]` on a rank's own element, and in
plain Python a read and a later write through one thread pool, or one helper that calls what it is given, even with a barrier between.
The reviewer wrote the present fix. It was run with `map()` and with a C extension, but not with Cython itself.

A second reviewer compared the subclass with the plain scalar in sixteen operations, and found no difference. The replaced test did
demand the refusal of a correct program. The sum went ahead if the compiled code was
[itself an operator or a subscript](compiled_iadd_in_an_operator.md), which is mended.
