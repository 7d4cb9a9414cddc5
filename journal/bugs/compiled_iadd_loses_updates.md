# `a[0] += 1` lost updates in compiled code (K21)

**How it showed.** The statement raises in Python. Compiled by Cython it read, added and assigned, and lost other ranks' updates.

**Cause.** The guard read the bytecode of the nearest Python frame, and compiled code has no frame.

**Fix.** All that compiled code does happens during one instruction of that frame. So an assignment is refused if the same element
was read by `a[index]` during the same instruction, which no statement of Python's own can do.

**Test.** `test_compiled_code_cannot_update_an_element_in_place`, in `Bindings.PythonValues`.

**Cost.** Compiled code cannot be told from its longhand, so `a[i] = f(a[i])` is refused there too: it must read with `a.get(i)`.
Each thread keeps a hash for each element that one compiled call has read. Speed was not measured.
