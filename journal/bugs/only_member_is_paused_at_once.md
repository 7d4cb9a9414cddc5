# Open: a pause of the only member of etcd, just after a crash

**How it showed.** One of three machines crashes, and etcd shrinks to one member. Within a second that process is stopped, for over twice
`FERRY_EXPEL` and 15 s. Its launcher gives the job up.

**Cause.** The launcher has not yet heard that its member is the only one. It is what remains of [an earlier bug](only_member_is_paused.md).

**Fix.** None yet. The second launcher could tell the first that it has stood back.

**Test.** [`open.only_member_is_paused_at_once`](../../tests/open/only_member_is_paused_at_once.sh), which is expected to fail.
