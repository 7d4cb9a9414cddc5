# An emptied folder and a crash passed for the end of the job

**Found by** an independent test of [the fix for empty stores](folder_back_empty_ends_job.md).

**How it showed.** One of two machines slept, the other was killed, and the folder was emptied. The sleeper had a copy of everything, and exited.

**Cause.** A missing run and a closed port are also what a job leaves that has ended. But the end of a job leaves `.ferry-UID`, and the launcher did not look at that.

**Fix.** A folder that has lost more than the end of a run removes is evidence of nothing. The sleeper waits for its operator, and goes on after `ferry drain --gone`.
If nobody comes, it ends [once its ranks have](unreachable_etcd_is_waited_for.md). etcd already told the two apart by its revisions.

**What remains.** Somebody deletes just the run's folder, or etcd has compacted the evidence away, and half of the launchers crash while the rest sleep.
A signed farewell from those who end would not settle that: a machine that is cut off through the end gets none, and would hold its allocation.

**Test.** `stories.empty_store_and_crash_pass_for_end`.

**Cost.** If a script removes the whole folder after a job, a machine that has slept through the end waits until its ranks give up.
