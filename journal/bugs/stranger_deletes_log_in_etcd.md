# Open: a stranger can delete the log in etcd

**How it showed.** What stays of [stranger_forges_log_in_etcd](stranger_forges_log_in_etcd.md). Somebody who can write to the etcd of
`--etcd` deletes the job's keys, and the job ends with status 1. A reviewer also made a rejoining machine wait, by putting back the keys
of an earlier job with the same secret.

**Cause.** A signature shows that the log has been changed, but cannot bring it back.

**Fix.** None in ferry. Whoever can write to that etcd can also fill it, or go on deleting. Give it passwords or certificates, or leave out
`--etcd`, so that the job runs its own.

**Test.** [`open.stranger_deletes_log_in_etcd`](../../tests/open/stranger_deletes_log_in_etcd.sh), which is expected to fail.
