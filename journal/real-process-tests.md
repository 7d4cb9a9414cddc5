# Testing with real processes

**Problem.** The simulator runs the protocol, but not the library, the sockets, shared mappings or signals. Those need
real processes, and the moments that matter (a rank inside a lock, a message cut in half) last microseconds.

**Choices.**

- *Scenarios.* One program per scenario, branching on its rank, would spread each story over a script and a program.
  Instead the ranks are copies of the test binary and run lambdas that the test sends them (`tests/faults/job.h`).
- *Stopping a rank inside a lock.* A hook in the library would be code that users never run. The rank write-protects
  a page of the target instead, and its fault handler stops the process.
- *Resets.* A firewall rule needs root, and cuts between packets. A preloaded `sendmsg` cuts at any byte.
- *Identities.* A bit for each contribution would bound the length of a run. Each gets a random 64-bit weight
  instead, so errors cancel only by a coincidence of 64-bit numbers.
- *ThreadSanitizer* reported races between the agent's threads on ops that a rank had reused. The order between them
  runs through another process, which it cannot see. `src/base/debug/sanitizer.h` tells it of that edge, and of the two
  reads that a version check validates. Nothing is suppressed.

**Do the tests notice?** All fault tests passed on their first run, which proves little. So remedies were taken out of
a copy of the source, one at a time:

| Taken out | What happened |
|---|---|
| The lease check on the direct path | The test of trap 1 failed. |
| Keeping a replaced copy while a rank is inside it | Both tests of trap 2 fail. One passed at first, because the stray stores landed in another rank's part; it now checks all parts. |
| Marking a copy as damaged when a rank dies inside it | The test of trap 3 failed. |
| Waiting for the mirror | The test of trap 4 and `AFlushWaitsForTheMirrorOnEveryPath` failed. |
| A target's fair share of a rank's buffers | The test of trap 5 hung. |
| Withdrawing a registered buffer from an abandoned get | The test of trap 8 failed. |
| Copying the rest of a large write | The test of trap 9 failed. |
| The duplicate filter | The test of trap 11 failed. |
| The put at the end of a direct access | The test of trap 12 failed. |
| The filter in a repair | The crash and pause tests under load had not finished after 25 s; they take about 4 s. |

The tests of traps 6, 7 and 10 were not tried in this way.

**Found.** An empty piece of a vector transfer sent `Cutter::add` into endless recursion. The optimiser had removed the
loop, so only the build with AddressSanitizer showed it.
