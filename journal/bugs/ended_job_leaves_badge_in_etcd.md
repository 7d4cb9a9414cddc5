# An ended job left a badge in etcd

**Found by** an independent test of the launcher.

**How it showed.** A job in an etcd with passwords lost a machine, and ended before its expulsion. That machine's badge barred the name.

**Cause.** So that no sweep holds up an exit, the lookout gave up at its first error. After some idle minutes, that is an expired token. A member that is down did the same.

**Fix.** Once the launcher is in a job, its lookout tries each member once, as its badge does. With a password, every request of the meeting gets one more try.

**Test.** `stories.ended_job_leaves_badge_in_etcd`.
