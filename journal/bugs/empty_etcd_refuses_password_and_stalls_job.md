# An empty etcd refused the job's password

**Found by** an independent test of the operator's tools.

**How it showed.** An etcd with passwords came back with an empty disk. The log was never put back, and the next crash stopped the job.

**Cause.** Such an etcd has no users, and answers a login with "authentication is not enabled". The client took that for a refusal.

**Fix.** It goes on without a token, as etcd's own clients do. What the job keeps there is signed. To allow that only after an earlier login would have kept out every machine that rejoins.

**Test.** `stories.empty_etcd_refuses_password_and_stalls_job`.

**Cost.** A job that is given a password also starts on an etcd that wants none, and then tries to log in before each request.
