# A folder that came back older took back a fenced write

**How it showed.** A tester of the saves found both. A file server was away for 3 s and returned with an older disk, and a job of two healthy
machines ended. In the second case one machine had been paused and expelled. The other saw the loss and ended. Then the first woke, found
its own history in the folder, and read an overwritten value with `FERRY_OK`.

**Cause.** A launcher took an older state for a removal. Only a keeper that had been the one writer, and never out of touch, outlived that.

**Fix.** Each launcher keeps the events that it has had. If the folder has the beginning of that history, and the meeting's `.call`, which a
job that ends removes first, the launcher puts back the rest as one batch (`store/folder_log.cpp`). It then writes and confirms nothing for
10 s, so that one who knows more can add that. Such a batch may span the place of a file that was on its way, so a new batch counts only if
the one before it is still there afterwards.

A launcher that was out of touch cannot tell whether others have gone on in files that are lost too. It puts back only if no other machine has a
node. [A first attempt](put_back_makes_two_histories.md) allowed more.

**What remains.** So [the first case](old_folder_ends_job.md) is still open. And a machine that knows no more than the old folder
[cannot see the loss](old_folder_hides_expulsion.md).

**Test.** In `store.FolderLog`: `WhatAnOlderStateLacksIsPutBackByAnotherWriter` and the seven tests after it. In `launcher.Leaving`:
`AnExpelledKeeperDoesNotGoOnFromAnOlderFolder` and `NorIfTheFolderIsThenRestored`. Nothing ran on a real NFS.

**Cost.** One more read of a small file for each batch, and one more copy of the log in each launcher's memory. After a loss, failovers
and the end of the job wait for those 10 s.

**Attack.** A tester who did not write it ran both scripts and new scenes on this fix and on the code before it. Both scripts pass. Four machines
outlived an older folder, also three times in a row, and with the crash of a machine other than the keeper. The old code lost all those jobs.
If the keeper crashes during the outage, the others still end. Both versions let a machine go on that knows no more than the folder, and its
job and the true one then both fence writes, also once the folder is back for both.

The fix as first written also gave three wrong answers where the old code had ended the job. An expelled machine put back its own history and
went on beside the healthy one, which got to the folder more than 10 s later: that one's port accepted the call, and it was asked nothing.
A launcher that was still paused vouched in the same way for a job that had ended. And a machine that put back its events and then ended
left a whole log for a second one, which woke and read an overwritten value. Two expelled machines that woke together did no harm in the one
run of that. The tests of the store and the two of the launcher passed three times on two cores. Those of the store fail without the put-back,
the 10 s, the question whether the job is there, or the look for `.call`. None of them fails without either of the two new checks of the batch before.
