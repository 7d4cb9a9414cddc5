# One crash ended a job whose folder had been full

**Found by** an independent reading of what was not promised, which then showed it on two machines.

**How it showed.** The folder was full for a few seconds, or the job's files were deleted. Later a fence gave `FERRY_OK`, the keeper was killed, and the job ended with all its data.

**Cause.** After one refused write the keeper closed the log in the folder, and went on in its memory for good. Fences knew nothing of it.

**Fix.** That home of the log has gone, with the closing batch and the bookkeeping of who had written. No event counts until it is in the folder. Deleted files are [put back](folder_back_empty_ends_job.md).
For a full disk the log keeps up to 64 files of 8 KiB in reserve, and overwrites one for each batch. It does not delete one and write anew, since whatever fills the disk would take that room first.
It replaces them when there is room again. Without any, the log waits, and a crash meanwhile only delays the job.

| Not done | Why |
|---|---|
| Go on in memory, and let fences give `FERRY_ERR_UNPROTECTED` | What was fenced before would still be lost with the keeper |
| Only wait | A job that has filled its disk with output could never end |

**Tests.** `stories.crash_after_full_folder_ends_job`, `store.FolderLog.GoesOnInReservedRoomThoughNoFileCanBeMade` and `ThatTakesNoFileAtAllIsWaitedFor`.

**Cost.** 512 KiB in the folder, or a quarter of what is free. A disk that stays full stops failovers once the reserve is used up, which may be sooner where a file system never overwrites in place.

**Attack.** An independent test kept the disk full until the reserve was used up, fenced a word, and cut the power of the keeper. The job waited, and read that word once there was room.
