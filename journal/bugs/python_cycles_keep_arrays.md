# Arrays that nobody referred to were not freed

**Found by.** An independent test of the Python package.

**How it showed.** A loop that needed room for one array got `NoMemory` with room for two and a half.

**Cause.** Reference cycles: a recursive closure in the plan, and exceptions that were kept in a frame of their own traceback.

**Fix.** The closure is a loop, and those frames drop the exception.

**What lost.** Running the collector before each allocation takes tens of milliseconds, and would hide new cycles.

**Test.** `stories.python_dropped_arrays_are_freed`, and `Bindings.PythonLending` with the collector off.

**Cost.** None.

**Attack.** An independent test read the change, and ran the previous version's Python tests on it, with NumPy 1.24 and 2. It found nothing
here.
