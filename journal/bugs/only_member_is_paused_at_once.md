# A pause of the only member of etcd, just after a crash, ended the job

**How it showed.** One of three machines crashed, and etcd shrank to one member. Within a second that process was stopped, for over twice
`FERRY_EXPEL` and 15 s. Its launcher gave the job up.

**Cause.** The launcher had not yet heard that its member was the only one. It was what remained of [an earlier bug](only_member_is_paused.md).

**Fix.** etcd no longer shrinks to one member. The log [moves to the folder](last_machine_gives_itself_up.md) instead, and from then on no member
is needed. Until then there are three, and two that accept calls are waited for.

**Test.** `launcher.Leaving.AfterOneCrashOfThreeNoPauseOfEtcdHoldsTheJobUp`, which never resumes them.

**Cost.** That of the move.

**Attack.** A reviewer who did not write it read it and its test, and found no fault.
