# A Python get that had timed out landed later, or passed for a write's timeout

**How it showed.** A tester of the clients found both, with one paused node.

- `view.get(out)` raised `Timeout`, and the program got another rank's part into `out`. When the node was back, the first get
  overwrote that.
- `total.accumulate(view)` raised `Timeout`, which says "accepted, do not issue it again". But it was the get of `view` that had
  timed out, so nothing was ever added. So it was with any write or atomic that was given a remote view.

**Cause.** A blocking get was a request and a wait. An exception left the request live, for as long as its traceback existed.

**Fix.** A blocking get that raises anything is abandoned first, and its timeout is `Unreachable`, as in C.

**Test.** `test_a_get_that_has_raised_leaves_its_array_alone` and `test_a_write_whose_operand_is_silent_is_not_called_accepted`, in
`Bindings.PythonSilence`.

**Cost.** A program that caught `Timeout` from a blocking get must catch `Unreachable`, which a large get raised already. To go on
waiting for the same get, pass `wait=False`.

**Attack.** A tester who did not write it ended 60 gets by pausing a node before or during them, or by a signal's exception. They
had 8 bytes to 32 MiB, with and without strides and mirrors, and went into plain arrays and `ferry.buffer`. The exception was kept,
and nothing arrived later. Both tests fail without the fix, and passed five times on two cores.
