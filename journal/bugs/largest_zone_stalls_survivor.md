# After the loss of the largest zone, a survivor waited for its machines

**Found by** an independent test that checked a record of requests under faults.

**How it showed.** Three machines of five lost power, in a job with its own etcd. Now and then a survivor asked for `ferry drain --gone`. If it was the one that had taken the log over, no failover came.

**Cause.** The log moves to the folder as soon as etcd has a leader again. The wait for that counted as an absence from the folder, after which half of the machines must answer.
Up to 5 s were meant to be free, by the number of unanswered questions. But etcd's first answer set that number to 0, while the time still counted from before the election.

**Fix.** Time and questions now count from the same question. And the job's own etcd cannot go back, so only a gap in the sight of the folder can hide a restore.
A launcher looks there each second while etcd is silent. Each look that finds the run without a move now counts as presence, unless an absence of a lease came before it.

**Wrong guess.** The first fix made any wait free that etcd itself had ended. After an election of 7 s, the second survivor found the log in the folder before etcd had answered it, and waited.

**Test.** `stories.largest_zone_stalls_survivor`.

**Cost.** None.
