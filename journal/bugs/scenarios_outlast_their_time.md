# The simulator's scenarios outlasted their time under ThreadSanitizer

**How it showed.** `sim.scenarios` and its twin with packed sums took 290 s of their 300 on a quiet machine, and timed out on a busy one.

**Cause.** Over four thousand scenarios had come to be one test, in eight processes.

**Fix.** Each is now six tests of four processes. The scenarios, their seeds and the limit for a test are the same.

**Test.** `sim.scenarios.*`, whose six parts ran all 4,234 scenarios between them.

**Cost.** A process has a third as many scenarios as before, so in effect each may take three times as long. A hang still fails the test.

**Attack.** A reviewer who did not write it ran the twelve tests on a stand-in program. Each of the 24 shards ran once in each mode, and an error
or a kill in any of them failed its test. With the real program, a sample of 220 scenarios ran once each. No seed or limit has changed, but a
process has a third as many scenarios to run in its 300 s.
