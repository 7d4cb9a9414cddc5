# Open: a restored folder is shunned for 5 s

**Found by** [the independent check](../independent-check.md), as a shard that was unserved for 5.2 s after a cut and a restore. The same fault on four machines showed the wait below in 1 restore of 28.

**How it shows.** The keeper is cut off, so the others append in the folder themselves. The folder then refuses them, and they turn back to the keeper. It returns without their events.
The keeper hears that they know more, and waits for them to put that back. Until they do, there is no failover.

**Cause.** A launcher that the folder has failed stays with a living keeper for 5 s (`kFolderAgainAfter` in `launcher/job_store.cpp`), and only one that uses the folder puts events back. The check's own seed was not traced.

**What might mend it.** Going back to the folder as soon as the keeper's note shows that it knows less. Just to drop the wait would send a machine that alone cannot use the folder back there before the keeper has answered. Neither was tried.

**Test.** [`open.restored_folder_is_shunned`](../../tests/open/restored_folder_is_shunned.sh), which is expected to fail.
