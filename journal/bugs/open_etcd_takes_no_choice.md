# An etcd without passwords took no choice

**Found by** an independent review of the defaults.

**How it showed.** `ferry run --etcd http://...` started on an etcd that anybody can write to. [Events are signed](stranger_forges_log_in_etcd.md), and [only a signed one ends a job](stranger_deletes_log_in_etcd.md).
But a stranger could set a password, and the next failover never came. The fix waited for a release, because the manual gave that very command, and so did many reproducers of other bugs.

**Fix.** Before the meeting, each machine asks every member to delete a key that never exists, with no password and no certificate. That takes the right to write, and changes nothing. If one obeys, the launcher refuses, unless `FERRY_OPEN_ETCD=on`.

An etcd that wants a password says so. One that wants a certificate may just hang up, which looks like an etcd that is starting or electing. So the stranger's write follows a read with the job's own credentials.
A job without a certificate then waits for a clear refusal. One with a certificate is also content with three failures, each just after such a read.

| Option that lost | Why |
|---|---|
| Judge by the options | [An etcd that wants no password accepts one](empty_etcd_refuses_password_and_stalls_job.md), and `https://` proves only who the server is |
| Ask `auth/status` | etcd 3.4 lacks it, and it says nothing of certificates |
| Ask one member | `--client-cert-auth` is each member's own flag |
| Put a key | It would leave one behind, and a revision for each machine |
| Check at a rejoin too | An etcd that comes back with an empty disk has no passwords, and the job needs its machines back just then |

**Test.** [`stories.open_etcd_is_refused`](../../tests/stories/open_etcd_is_refused.sh). The manual's example now sets a password, and is run.

**What remains.** A member that is down at the start, or not named in `--etcd`, is not judged. Nor are the peer ports, or a change after the start.

**Attack,** by somebody who wrote none of it. It found nothing new. An open etcd was refused within 4 s with a silent address before or after it in `--etcd`, and for jobs that may grow, and no key was left.
With a password, such a list cost up to 8 s and was accepted, so the silent member is not judged. `--rejoin` is no way round the check: without a running job it is refused.
