# A Python heir lost what it had written

**How it showed.** In an independent test of the operator's side, an heir printed an array to an open file and left `ferry.session()`. The file was empty, and the job's memory gone.

**Cause.** The library ended an heir with `exit`, under the interpreter. That flushes C's and Fortran's files, but not Python's.

**Fix.** The package takes the exit over. The library fails the rank and sets a flag, and every later error is raised as `SystemExit`. So `except Exception` cannot make a program go on with half-done work.

**Test.** `stories.python_heir_loses_what_it_wrote`.

**Cost.** None.
