# The simulator's scenarios outlasted their time under ThreadSanitizer

**How it showed.** `sim.scenarios` and its twin with packed sums took 290 s of their 300 on a quiet machine, and timed out on a busy one.

**Cause.** Over four thousand scenarios had come to be one test, in eight processes.

**Fix.** Each is now six tests of four processes. The scenarios, their seeds and the limit for a test are the same.

**Test.** `sim.scenarios.*`, whose six parts ran all 4,234 scenarios between them.

**Cost.** None.
