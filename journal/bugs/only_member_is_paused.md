# One crash and a pause of etcd ended the job

**How it showed.** One of three machines crashed, and etcd [shrank to one member](two_members_need_each_other.md). That process was then stopped,
while its launcher ran. After twice `FERRY_EXPEL` and 15 s, the launcher gave the job up.

**Cause.** The launcher calls the members, and waits on if a majority accepts. It still counted three, so one was too few.

**Fix.** A member that finds itself alone asks etcd how many there are. If it is the only one, its launcher needs only that one to accept.

**What remains.** A pause that begins within a second or two of the shrinking, before that question has been answered.

**Test.** `launcher.Leaving.TheOnlyMemberIsWaitedForWhileItIsPaused`.

**Cost.** One question a second, until the answer is one or another member has come.

**Attack.** A reviewer who did not write it crashed two of four machines in turn, so that a spare first stepped in and then stood back, and stopped
the only member for 30 s. The job waited, and a fenced word was kept. With three machines and the only member killed instead, both launchers
gave up after 24 s, as they should. Each was run once.

**Later.** [There is no only member any more](only_member_is_paused_at_once.md), so this fix and its test have gone.
