# A folder that took no more files stopped the job

**How it showed.** The folder of [a job's log](two_machines_lose_their_keeper.md) ran out of files, as under a quota. Failovers and the end of the job then
waited for ever, without a word. In the same way, a purge of old files left the others unable to take over. And a `link` that NFS had sent twice counted as failed,
so the batch was written again, or the job was refused.

**Cause.** Closing the log took a new file. A launcher read the log from its first file. `EEXIST` was always taken for another's batch.

**Fix.** The closing mark is made at the start, and later only linked or renamed into place. A launcher begins with the file that it needs. After `EEXIST`
it compares the contents. One that the folder has sent to the keeper tries the folder again after 5 s, and every lasting error is reported.

**What remains.** While the folder is read-only, [failovers and the end of the job wait](read_only_folder_stops_failover.md), with a warning. The keeper cannot close the log then, and does not know
whether others can write.

**Test.** `launcher.FolderWithEtcd.NorDoesOneThatTakesNoMoreFiles`. In `store.FolderLog`: `AKeeperGoesOnThoughNoFileCanBeMade`, `OldFilesMayBePurged` and
`ALinkThatIsSentTwiceCountsOnce`. The second try of the folder has no test.

**Cost.** The file system must allow symbolic links, or a full folder is waited for.

**Attack.** A reviewer who did not write it read the change, ran the tests of `store.FolderLog`, and made the folder of a running job read-only.
The failover waited, and came once the folder was writable again, with the right data.
