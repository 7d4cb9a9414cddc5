# Open: a read-only or hung folder holds up failovers

**How it showed.** Two machines kept their log in the folder where they had met. The folder became read-only, and then one machine was killed.
The other was healthy, and had the log and a copy of everything. It warned, and waited. Once the folder was writable again, it read the fenced word.
The end of a job waits in the same way. A folder that hangs has the same effect, though the script does not show that.

**Cause.** Since [two_machines_lose_their_keeper](two_machines_lose_their_keeper.md), an event counts only once it is in the folder. That holds
for a job without etcd, and for one whose log [has left etcd](two_members_die_together.md).

**Why it is open.** The keeper can go on in its memory if the folder is [full](folder_log_stalls.md), since it can still close the log there.
Here it cannot, and the folder may be read-only or hung for its machine alone. If it went on regardless, a machine that is cut off from it could go on in the
folder, and there would be two jobs. Where all other launchers answer or are known to have ended, they could agree to do without the folder. That would be a new protocol.

**What was tried.** A keeper went on in its memory once every other launcher's port refused, and no tether was left. The script passed. But then the folder
became writable, the other machine rejoined and took a whole copy, and the keeper was killed: the job ended, where today it goes on. So that trades a wait for
a loss, and was dropped. The keeper could write the missing events later, but a machine that rejoins while it is paused may have gone on from the old end by then. And none of this
helps after a power cut, or if the folder hangs, since the dead machine may have written what the keeper cannot read.

Meanwhile such a folder [no longer gets healthy nodes expelled](folder_without_writes_expels_healthy_node.md).

`--etcd` avoids the wait. So does `FERRY_KEEPERS=one`, but the job then cannot outlive machine 0.

**Test.** [`open.read_only_folder_stops_failover`](../../tests/open/read_only_folder_stops_failover.sh), which is expected to fail.
