# A rank failed after `ferry_finalize`, and other machines exited with 0

**How it showed.** Without `--survive`, a rank on machine 1 finalised and then exited with 3. Machine 0 said nothing, and exited with 0.

**Cause.** A launcher left once the job was over and its own ranks had gone. The other machine's abort came to a log that nobody read.

**Fix.** Each launcher says in the log that its ranks have ended, and waits until the others have (`launcher/farewells.h`). The log is kept
until then, so the abort reaches everybody. A launcher that answers no call for `FERRY_EXPEL` is given up, and the status is then 1. The loss of
the log after the job's end kills no rank.

**Test.** `AfterTheJob.ARankThatFailsGivesEveryMachineItsStatus` and `AMachineThatDiesIsNotTakenForASuccess`.

**Cost.** Every launcher stays until the job's slowest rank has exited. A machine that dies after `ferry_finalize` holds the others up for
`FERRY_EXPEL`. Two new values in a launcher's announcement.

**Attack.** A reviewer who did not write it warned one or two keepers of four machines at several moments around the job's end, and every launcher ended
with 0. Reading showed that [a short cut after the last word](cut_machine_misses_last_words.md) gave 1, which has been mended. With `--etcd`, launchers
wait for their last words as long as etcd is down (only read).
