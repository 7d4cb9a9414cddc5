# NumPy called a view unequal while its node was paused

**How it showed.** With node 1 stopped, `np.array_equal(segment[1], x)` gave `False` after the timeout, though that unmirrored part equalled `x`.
So did a view of a freed segment, and an array of a save that had been replaced.

**Cause.** The read raised, and that function answers `False` to any `Exception` from making an array.

**Fix.** The error gets through, [as a handle's refusal does](listed_handle_is_called_unequal.md).

**Test.** `test_a_silent_part_is_not_called_unequal` in `Bindings.PythonSilence`, and `test_numpy_does_not_call_what_it_cannot_read_unequal` in
`Bindings.PythonValues`.

**Cost.** As on that page.

**Attack.** A reviewer who did not write it gave a freed view to `np.isin`, `in`, masked arrays, scalars, records and `np.testing`. Each
raised. Only NumPy 1.24 was run.
