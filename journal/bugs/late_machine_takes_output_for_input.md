# A late machine took the job's output for an input

This mechanism has given way to [declared inputs](../declared-inputs.md).

**Found by** an independent check of histories, in 8 of 11 seeds of `arrivals`. [The comparison of named folders](newcomer_reads_changed_folder.md) had brought it.

**How it showed.** A rank was killed on a machine that had joined late or been replaced. Its newcomer got `FERRY_ERR_STATE`, for another version of `rank-5.progress`.

**Cause.** A file in a named folder counted as an input if it was older than that machine's first ranks, and somebody read it as they started. On a late machine
that goes for all that the job has written so far. The check's monitor polls the ranks' progress just then, and again while a newcomer starts.

**Fix.** The first machines bring an inventory of the named folders to the meeting: a fingerprint of each name, and of each folder's disk and inode. A late machine leaves out
a file whose name is not in it, if its folder is one that they have listed, or has been made since in one that they saw. In any other folder all files count, as before.

| What lost | Why |
|---|---|
| Leaving out what has been written since the job began | Clocks differ. And an input that is copied to a machine just before it joins would not be compared any more. |
| Comparing names alone | A machine may have an input of its own on its own disk. |
| Asking who has read the file | [That cannot be known simply](sound_newcomer_is_refused.md). |

**Test.** `stories.late_machine_takes_output_for_input`. It also demands a refusal for a file that is older than the job, and for one on the late machine's own disk.

**Cost.** Each first machine lists the named folders once more. An inventory has at most 1,024 entries of 20 bytes, and all together at most 16,384.
A file that is added to a shared folder during the job is no longer compared on machines that come after it. The first machines never compared it.

**Attack.** An independent test broke the first version twice, and each time a newcomer with an edited input on its own disk got in. Path and inode alone passed for the same folder,
though the roots of all disks of a kind share those. And a named folder that no first machine had passed for the job's, wherever it lay.
Now a disk counts as shared only if it is of a known network kind and has the same source, or if it is one device of one running kernel. A new folder must lie in one that the first machines saw there.
`stories.own_disk_passes_for_shared_folder` and `stories.own_folder_passes_for_jobs_output` showed that, until inputs were [declared](../declared-inputs.md). The tests' machines share a kernel, so no real network disk was tried.

**What is left.** A disk that is shared in another way, as by FUSE, a folder with too many names for the inventory, and [an output that is older than the job](sound_newcomer_is_refused.md).

**Attack.** An independent test found that an edited input on a late machine's own disk is no longer refused if its folder has the first machines' inode number, as mount points do, or if they lack that folder (3 of 3 each). An edited older input in a shared folder of 1,015 or 3,000 files was still refused, with `--etcd`. A rejoiner that spells the folder otherwise is refused for its arguments.

**Attack.** An independent test of the second version edited a late machine's input on a cloned ext4 disk, an overlay, a tmpfs, a ramfs, and a disk that was mounted or linked inside the shared folder. Each newcomer was refused. One got in where the named path existed only on the late machine, as a link to an old folder in the first machines' working folder (one run).
