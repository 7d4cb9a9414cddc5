# A global array stored a scalar that NumPy refuses

**How it showed.** In an array of integers, `a[0] = np.float64("nan")` stored the lowest integer, and `np.uint64(2**63)` a negative one. The mean of an array
that is all masked stored 0. An ndarray of integers raises for each. `fill()` and `assign()` did the same.

**Cause.** The value went through `np.asarray(value, dtype)`, which casts NumPy's own scalars without the checks of an assignment.

**Fix.** Such a scalar is assigned to an ndarray of one element first. A masked element is refused.

**Test.** `test_a_scalar_that_numpy_would_not_assign_is_refused`, in `Bindings.PythonCommunicator`.

**Cost.** None.

**Attack.** A reviewer who did not write it compared assignment, `fill` and `assign` with an ndarray, for 15 awkward scalars and 9 types. All agreed.
