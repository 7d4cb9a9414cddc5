# A pickled array held no data, and named another in the next job

**How it showed.** `pickle.dump` of a global array succeeded. The next job loaded it, and read some other array's values.

**Cause.** Copies were refused, but not pickles, and a ctypes structure can be pickled. So the file held only the segment's id.

**Fix.** Every handle and remote view refuses to be pickled, with a `TypeError` that says how to get the data.

**Test.** `test_nothing_is_pickled_without_its_data`, in `Bindings.PythonValues`.

**Cost.** A handle can no longer be sent to another rank as a pickle. Every rank that can use one has it already.

**Attack.** A reviewer who did not write it pickled and deep-copied an array, a segment, a view and a read under way. All were refused, and
what had been read still pickles. Nothing broke.
