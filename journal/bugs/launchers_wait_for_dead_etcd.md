# Launchers waited for ever for a dead etcd

**How it showed.** The etcd of `--etcd` died after a job was over, and before its ranks had exited. No launcher ever ended.

**Cause.** Each waited for the others' last words, which go through the log. They answered each other's calls, so none was given up. Only a
job's own store had a limit.

**Fix.** Once the job is over, any store is given up after twice `FERRY_EXPEL` and 15 s. No memory is left to lose by then.

**Test.** `launcher.Machines.DoNotWaitForEverForLastWordsThatEtcdCannotCarry`.

**Cost.** After so long an outage a launcher gives 1, since it does not know how the others' ranks have ended.

**Attack.** A reviewer who did not write it read it and ran its test, and found no fault.
