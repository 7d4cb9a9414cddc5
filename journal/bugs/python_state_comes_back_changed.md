# Odd state came back changed from a Python save

**How it showed.** `ferry.save` succeeded, and `ferry.load` gave something else. Two surrogates in a string became one character, two NaN keys became
one, a field without a name vanished, a union became a record, and a NumPy string lost its last nulls. A record with the title `inf` made the
whole save unreadable, after it had replaced the last good one.

**Cause.** JSON and NumPy's format were trusted to give back whatever they accept.

**Fix.** Such strings and keys now come back as they were. A record's type is written and read back first, and refused if it differs. So are those
NumPy strings, and subclasses of NumPy's scalars. All ranks have the same state, so all raise, before anything is written.

**Test.** `test_odd_state_comes_back_as_it_was_or_is_refused` in `Bindings.PythonSaves`.

**Cost.** Older versions cannot load a save that holds a string with such a pair. Speed was not measured. A type still comes back as one that NumPy
calls equal: `longlong` as `int64`, `record` as `void`, and without its metadata, of which NumPy warns.

**Attack.** A reviewer who did not write it saved 484 values on two ranks, before and after the fix: NumPy's types as arrays, scalars, fields and global arrays,
odd strings, and the states of random generators. Nothing that came back before is refused or changed, and all such older saves load as they did.
Records whose fields carry metadata, as h5py's strings and enums do, are now refused; with NumPy 1.24 their saves could not be loaded.
