# A deleted folder revived a copy that had been overtaken

**Found by** an independent test of [the witness of a run](deleted_run_and_crash_pass_for_end.md).

**How it showed.** One of two machines is paused and expelled. The other goes on alone, fences a put, and is killed. Then `.ferry-UID` is deleted.
The sleeper wakes and waits. After `ferry drain --gone`, a get gives the value from before the put, with `FERRY_OK`.

**Cause.** Only the other machine and the folder knew of the expulsion, and both are gone.

**Why the sleeper cannot tell.** We played two stories, with the sleeper paused and off the network for 30 s, and the folder deleted in both.
In one, the other machine was killed at once, so the sleeper had the only copy of all that was fenced. In the other, it first fenced a put.
The sleeper's output was the same in both, line for line, and it gave the same value: rightly in the first, and wrongly in the second.
No packet reached it in either, and no file was left. So whatever it does in one, it does in the other. It either serves an old value in the second, or withholds the last copy of fenced data in the first.

| Not built | Why |
|---|---|
| After an absence of `FERRY_EXPEL` and an emptied folder, give `FERRY_ERR_LOST` or exit | That loses fenced data in the first story, where only one machine has crashed |
| A flag to insist on `--gone` | The bug is then behind that flag, and the operator knows no more than before |
| Send the expelled launcher word, for its kernel to keep | The script would pass, since it stops only processes. A machine that is suspended or cut off gets nothing, and it cannot be waited for |
| Keep a note of the expulsion on the other machine's own disk | That machine is the one which the operator has called gone |
| Keep a note beside `.ferry-UID` | It goes with the folder, or with the next wider `rm`. Otherwise it stays for good after each killed job |
| Never expel one of two machines | One loss of power would then stop the job |

**Attack.** An independent test played both stories again, and the sleeper's output was the same. So it cannot tell them apart. That rules out a fix without a cost, but to serve after `--gone` and not to refuse is a choice. Neither the sleeper's advice nor `ferry drain --gone` says that old values may follow.
The advice now does, and the manual names a deleted store too. That is a warning, and no fix.

**Fix.** The choice is now to refuse (`Canvass::is_beyond_knowing`). If the store has nothing of the run, and the launcher has been away for a lease, machines that are given up still count, as silent ones.
It goes on only if more than half answer, and the silent cannot have had both copies of a write. So an etcd that comes back empty after one machine of five has crashed still needs just `--gone`.
Otherwise the launcher says why it refuses, keeps its memory, and goes on if the silent machines or the job's files come back.

**Cost.** In the first story the last copy is withheld, though it is current. `stories.empty_store_and_crash_pass_for_end` had demanded that `--gone` alone sets it going, and now puts the files back too.
`ferry drain --gone` itself fails only after its 75 s, since the reason is in the launcher's output.

**What remains.** `--gone` after a restore from an older backup, which the sleeper cannot see.

**Test.** [`stories.deleted_folder_revives_overtaken_copy`](../../tests/stories/deleted_folder_revives_overtaken_copy.sh).

**Attack on the fix,** by somebody who wrote none of it. The launcher refuses at once, but the command [hears nothing of that](../../tests/open/refused_drain_gone_is_slow.sh), and after its 75 s lists every cause that it could have.
The two stories were run again many times under load, and gave no old value.
