# A folder that was away and came back older ended the job

**How it showed.** A tester of the saves found it. The file server with the job's log was away for 3 s and returned with an older disk. A job of
two healthy machines ended, with all fenced memory.

**Cause.** A launcher that has been out of touch with the folder for 2 s cannot tell whether others have gone on without it, in files that are
lost too. So it ends, unless its machine is the last with a node.

**What was tried.** Such a launcher put the log back, and went on if the next machine's launcher accepted a call. That
[gave wrong answers](put_back_makes_two_histories.md), which is worse, so it was undone. The other launcher would have to answer with what it
knows, before anything is written.

**How it ended.** It was mended by [asking the other launchers](../recall.md). A launcher that was away puts the log back once more than half of the
machines have answered, and none knows more.

**Test.** `lifetimes.older_folder.outage`.
