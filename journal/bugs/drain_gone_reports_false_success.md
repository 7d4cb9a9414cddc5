# `ferry drain --gone` took silence for success

**Found by** a tester of the operator's tools. The release has it too.

**How it showed.** The operator's link failed for 3 s. The command said that a healthy node had been given up, and exited with 0.

**Cause.** `Observer::look` took a look without answers for the job's end. So did a plain drain and `ferry top`, which share it.

**Fix.** A job has ended only if each machine of the last look refuses or closes the call. Otherwise the command fails, and says that no launcher answers.
If the job does end, `--gone` says just that.

**Test.** `tests/stories/drain_gone_reports_false_success.sh`.

**Cost.** If a machine falls silent just as the job ends, these commands fail where they reported the end. A firewall that refuses calls still passes for an end.

**Attack, by an independent test.** Its story passed. `ferry top` from a login node still sees a normal end, with status 0.
