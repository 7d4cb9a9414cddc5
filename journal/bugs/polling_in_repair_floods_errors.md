# Polling through a repair flooded the errors

**Found by** an independent test of the clients. A Python rank that polled with `test()` through a repair logged 10,478 lines in 6 s. Tasks in C and Fortran printed 100 a second. The release prints none.

**Cause.** Once a request has timed out, each test does so at once. The lines were spaced by the clock of `FERRY_GIVE_UP`, which a repair keeps restarting. In C, each test also had a clock of its own.

**Fix.** Lines are half a timeout apart in real time: for each thread in the library, and for each wait in Python.

**Cost.** A thread's second wait within half a timeout is not reported at once.

**Test.** `tests/stories/polling_in_repair_floods_errors.sh`.

**Attack, by an independent test.** Read the change and reran its story; no find.
