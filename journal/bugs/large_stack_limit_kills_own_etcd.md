# A large stack limit killed the job's etcd

**Found by** a tester of the operator's tools. The release has it too.

**How it showed.** With `ulimit -s` at 1 GiB and `ulimit -v` at 8 GiB, every member died as it started, and so the job never began.

**Cause.** etcd inherited the limit, and each of its threads took that many addresses.

**Fix.** The launcher lowers a member's limit to 8 MiB. Ranks keep the user's.

**Test.** `tests/stories/large_stack_limit_kills_own_etcd.sh`.

**Cost.** None.

**Attack, by an independent test.** Read, and its story passed.
