# Python said "done" before the work (K18), and could swallow an inexact sum (K25)

**How it showed.** After an exact sum had left its range, `a.fill(7)` raised `Inexact`, which means done, and had done nothing. So did
every other call of several steps, also with `Lost`. A collective that ended an abandoned pool raised that pool's warning in place of
running. If writes met both a loss and an inexact sum while `tasks()` began, the sum was never reported.

**Cause.** Each step is a call of the library, which reports earlier writes, and the first exception ended the rest. `tasks()` dropped
the status with which it ended the pool that nobody would get.

**Fix.** A call of several steps holds these warnings, and raises the worst at its end, with the result (`late_warnings.py`). One that
cannot be raised then is left to the next fence or collective. `tasks()` and `local_tiles()` leave `Inexact` to the end of the loop or
block. After `Lost`, a save still saves nothing and `tasks()` begins no pool, as the class now says.

**Test.** `test_inexact_comes_after_the_work`, in `Bindings.PythonArrays`; `Bindings.PythonLossBeforeAFill`;
`Bindings.PythonLossWhileAPoolBegins`.

**Cost.** `tasks()` has one barrier fewer. Speed was not measured.

**Attack.** A reviewer who did not write it left an inexact sum before `sum`, `copy`, `*` and `@`. Each raised after its work, with the
right result. Threads were not tried. The pool's replaced test is as strict as the old one, which demanded the bug. One new test failed in 6
of 146 runs on two cores: its rig let rank 1 stop its own node while rank 0 was still in the collective before. Now rank 0 stops it, and 191
of 191 runs passed.

A second reviewer found that the changed rig stops the same node before the same calls, and ran its four tests 30 times on two cores.
