# A success that was not etcd's crashed every launcher

**How it showed.** In a review of [a proxy's errors](proxys_error_crashes_launchers.md). A proxy in front of `--etcd` gave one of 17 odd replies for three
seconds of a running job. Four of them aborted the launcher, such as status 200 with `{"header":"x"}`. With `{}` or `{"result":"ok"}` it took the log for lost, and
wrote it back 500 times a second.

**Cause.** A reply with status 200, and any line of a watch, was trusted to have etcd's types. And a reply without a header passed for a success that had found nothing.

**Fix.** A success must have a header. One function reads all replies, and takes a field of another type for an outage of that member. A line of a watch
is read whole before anybody hears of it, and ends the watch if it is odd. The job then finished after all 17 replies.

**Test.** `store.EtcdBehindAProxy.IsUnavailableIfASuccessIsNotEtcds` and `IsUnavailableIfFieldsAreOfOtherTypes`.

**Cost.** None. A forged reply that has a header and the right types is still believed, [unless etcd has TLS](stranger_deletes_log_in_etcd.md).

**Attack.** A reviewer who did not write it made the same calls with the old client and the new one against etcd 3.4.23, and got the same outcomes.
They covered TLS, wrong passwords, expired tokens, leases, a full quota, compaction, refused watches, a lost quorum, learners, and a leader that retires,
whose reply has no header. The tests passed 30 times on two cores under tsan. No later etcd was tried.
