# A second job of a name removed the files of the first

**Found by** an independent test of [who belongs to a job](../who-belongs.md).

**How it showed.** A job of a fixed size was started under the name of one that ran. It removed the first one's folder, with its event log.

**Cause.** Machine 0 took the arrival of all its own machines for a proof that every earlier run had ended.

**Fix.** The new run takes the name, by a mark in the other runs' folders, and removes files only on evidence (`launcher/earlier_runs.h`). Every keeper in the earlier decision, and every launcher in that folder's log,
must have been on a machine of the new job, and its port must be closed now. etcd has always left earlier runs alone.

| Not done | Why |
|---|---|
| A lock on a file, held by each launcher | Shared file systems are often mounted with locks that are local to a machine |
| Believe a refusal from any machine | A firewall between two partitions of a cluster forges it |
| Refuse the second job | A machine that sleeps through the end of its job would then bar the next one |

**Test.** `stories.namesake_removes_living_jobs_files`.

**Cost.** The files of a killed job stay if the next job of its name has other machines. Once a second job has begun, `--rejoin` no longer finds the first.

**Attack.** An independent test ran a namesake on the same two or three machines, beside a job that ran or was paused. Each first job then outlived a crash and finished. A killed job's files were removed.
