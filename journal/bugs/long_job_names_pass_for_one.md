# Long names of jobs passed for one

**Found** by an independent test of plain use. The release has it too.

**How it showed.** `ferry drain` drained a node of another job whose name had the same first 128 characters.

**Cause.** Agents show only so many, and the name that was asked for was cut likewise.

**Fix.** Both sides end a longer name with a checksum of the whole. To refuse such names would have broken jobs that run today.

**Test.** `stories.long_job_names_pass_for_one`. **Cost.** None.

**Attack.** An independent test ran four jobs at once whose names, of 128 to 386 letters, began alike. `status`, `top`, `metrics` and `drain` told them apart, on a machine, as did `status` and `drain` through etcd. Each drain reached only its own job.
