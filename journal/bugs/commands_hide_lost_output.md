# `ferry status`, `metrics`, `info` and `bench` exited with 0 though their output was lost

**How it showed.** `ferry info >/dev/full` succeeded. So would `ferry metrics` into a file on a full disk.

**Cause.** The output was still in its buffer when the status was decided.

**Fix.** `ferry` flushes it first, and gives 1 if that fails.

**Test.** `Info.FailsIfItsOutputIsLost` fails without the fix.

**Cost.** None.

**Attack.** A reviewer who did not write it sent the output of `info` and `status` to a full device, and both gave 1. `--help` and `--version` still
give 0 then.
