# An older folder hid an expulsion

**How it showed.** A tester of the folder found it. A machine is paused and expelled, and the other fences a write. The folder comes back with
just what the paused machine knows. That one wakes before the other has reached the folder, and reads the old value with `FERRY_OK`. Both then fence
writes to the same word, and they still did 40 s after both could use the folder again.

**Cause.** A machine that knows no more than the old folder sees no loss. It is safe only once another has
[put back the rest](old_folder_takes_back_fenced_write.md). Nobody does so if those who know better have gone, or
[end because they were out of touch](old_folder_ends_job.md).

**What might mend it.** After a long absence, a launcher could ask the others how much of the log they know. If they
have all gone, nothing helps, as [with etcd](etcd_comes_back_old_to_nobody.md).

**How it ended.** It was mended by [asking the other launchers](../recall.md). The machine that wakes hears of a longer log, and does nothing until
the folder has that again.

**Test.** `lifetimes.older_folder.expulsion`, and for etcd `launcher.Machines.OneThatWasExpelledDoesNotBelieveAnEtcdThatHasForgottenIt`.
