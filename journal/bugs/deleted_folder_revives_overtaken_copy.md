# Open: a deleted folder revives a copy that has been overtaken

**Found by** an independent test of [the witness of a run](deleted_run_and_crash_pass_for_end.md).

**How it shows.** One of two machines is paused and expelled. The other goes on alone, fences a put, and is killed. Then `.ferry-UID` is deleted.
The sleeper wakes and waits. After `ferry drain --gone`, a get gives the value from before the put, with `FERRY_OK`.

**Cause.** Only the other machine and the folder knew of the expulsion, and both are gone.

**Why the sleeper cannot tell.** We played two stories, with the sleeper paused and off the network for 30 s, and the folder deleted in both.
In one, the other machine was killed at once, so the sleeper had the only copy of all that was fenced. In the other, it first fenced a put.
The sleeper's output was the same in both, line for line, and it gave the same value: rightly in the first, and wrongly in the second.
No packet reached it in either, and no file was left. So whatever it does in one, it does in the other. It either serves an old value in the second, or withholds the last copy of fenced data in the first.

| Not built | Why |
|---|---|
| After an absence of `FERRY_EXPEL` and an emptied folder, give `FERRY_ERR_LOST` or exit | That loses fenced data in the first story, where only one machine has crashed |
| Refuse `--gone` then | The same, for good. With a flag to insist, the bug is behind that flag, and the operator knows no more than before |
| Send the expelled launcher word, for its kernel to keep | The script would pass, since it stops only processes. A machine that is suspended or cut off gets nothing, and it cannot be waited for |
| Keep a note of the expulsion on the other machine's own disk | That machine is the one which the operator has called gone |
| Keep a note beside `.ferry-UID` | It goes with the folder, or with the next wider `rm`. Otherwise it stays for good after each killed job |
| Never expel one of two machines | One loss of power would then stop the job |

The sleeper does all that is safe by itself: it waits, and says that the store may lack part of the log. The step that risks old data is the operator's, and [the event log's page](../../docs/event-log.md) says so.
Leave a job's folder alone until all its machines have exited.

**Test.** [`open.deleted_folder_revives_overtaken_copy`](../../tests/open/deleted_folder_revives_overtaken_copy.sh), which is expected to fail.

**Attack.** An independent test played both stories again, and the sleeper's output was the same. So it cannot tell them apart. That rules out a fix without a cost, but to serve after `--gone` and not to refuse is a choice. Neither the sleeper's advice nor `ferry drain --gone` says that old values may follow.
The advice now does, and the manual names a deleted store too. That is a warning, and no fix.
