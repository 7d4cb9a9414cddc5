# An answer from before a pause hid that pause

**Found by** running `stories.old_disk_outvotes_running_member` with random delays in ferry's processes. It failed 2 runs of 42.

**How it showed.** An expelled machine woke, took over its old copy and read an old value. A member of etcd had come back with an old disk, and the member that
this machine used had lagged and kept its connections.

**Cause.** With its connections whole, a launcher knows of an absence only by the time since etcd last answered. It noted that time when it came to handle an answer.
So a pause between the receipt and the handling was never seen, and the launcher asked no other machine before it appended.

**Fix** (`EtcdLog::note_answer`). After a read or a write, the launcher looks for an absence before it notes the answer. The log in a folder already did so.

**What remains.** A pause of less than 5 s is not seen if the connections stay whole. With `FERRY_EXPEL=2500ms` the same story read the old value in 3 runs of 4.

**Test.** `stories.stale_answer_hides_pause`, which holds the launcher in the call that receives the answer.

**Cost.** An answer that comes over 5 s after the last one now makes the launcher compare the log and ask the others.

**Attack.** An independent test held launchers in the receipt of a read or a write while the whole job was suspended, while a machine crashed or lost power, and at the job's end, on two, three and five machines. It also tried idle times, pauses of etcd, elections and slow answers. Every outcome was that of the code before the fix, and at most about a second later. The story passed 10 runs of 10, and failed 8 of 9 without the fix.
