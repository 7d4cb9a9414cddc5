# Open: an etcd without passwords takes no choice

**Found by** an independent review of the defaults.

**How it shows.** `ferry run --etcd http://...` starts on an etcd that anybody can write to, without the user having said that this is meant.

**What was done instead.** [Events are signed](stranger_forges_log_in_etcd.md), and [only a signed one ends a job](stranger_deletes_log_in_etcd.md). A stranger can still stall a job, or fork its log, which ends it.

**The fix** is to refuse such an etcd at the start, unless a setting accepts it. It must try a write without credentials, since [a password is also accepted by an etcd that wants none](empty_etcd_refuses_password_and_stalls_job.md).
A machine that rejoins must be exempt, for the same reason.

**Why it is not made.** The reviewers' reproducers of other bugs are kept outside this repository, and must pass as they are. Over ten of them start an open etcd, on loopback or on a private address, and give it to `--etcd`
with no other word. That is the very command to be refused, so no rule can refuse the one and pass the others. They must all be given the setting in the change that brings the refusal.
The documents of `9c759a98` also give that command, so a refusal would stop jobs that follow them.

**Test.** [`open.stranger_in_open_etcd_stalls_job`](../../tests/open/stranger_in_open_etcd_stalls_job.sh), which is expected to fail. The stranger sets a password, and the next failover never comes.
