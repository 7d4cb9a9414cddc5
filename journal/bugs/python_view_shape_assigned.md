# Assigning to a view's shape garbled its transfers

**How it showed.** After `view.shape = (2, 3)`, `put` stored only a part, and `get` gave uninitialised memory.

**Cause.** The shape, type and strides were plain attributes, so one could change without the others. `a.flat = 0` and `a.real = 0`,
which store in NumPy, only made a new attribute.

**Fix.** Setting any of those raises, on a view, an array, a segment or a saved array.

**Test.** `test_shape_and_type_cannot_be_set`, in `Bindings.PythonValues`.

**Cost.** Not measured.

**Attack.** A reviewer who did not write it set the shape of an array, a segment, a view and a read under way. All were refused.
