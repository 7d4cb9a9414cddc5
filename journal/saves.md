# A save that a crash cannot tear

**Problem.** Chemists ask for restart more than for anything else: after a time limit, or a power cut. A save must be
written by all nodes at once, and must replace the earlier one in a single step.

[checkpoints](checkpoints.md) tells how the checksums and the removal of old saves have changed since.

## The format

| Option | Why not, or why |
|---|---|
| One shared file, with each part at its offset | Parallel file systems lock ranges of a shared file, and NFS does not keep neighbours' writes apart. Not built. |
| A file for each part, and one manifest that is renamed over the old one | A rank that is paused before the rename, expelled, and woken later points the manifest at files that are gone. Not built. |
| **A numbered folder for each attempt, with its own manifest; the highest finished one counts** | Nothing is overwritten, so a late rank can finish only an attempt that has been overtaken. |

Each part ends in a checksum that is seeded with the save's random identity and the rank. So a file from another save,
or of another rank, is refused like a flipped bit, and no table of checksums has to be gathered. When a rank fails, the
survivors begin a new attempt. Redoing only its parts would be quicker, but its half-written files would then share a
folder with good ones, and it may still wake.

**A wrong guess.** The first version removed unfinished attempts as it numbered a new one. Reading it again after the
power cuts below showed that an expelled rank which woke just there would remove the *survivors'* attempt, perhaps after
they had committed it. Now a rank removes only what lies below an attempt that a collective round has confirmed, and it
renames a folder before it empties it.

## Speed

Each rank writes 2 MiB at a time through the page cache, tells the disk to start at once (`sync_file_range`), and drops
what is more than 32 MiB behind. `O_DIRECT` was not built: not every file system has it.

Four virtual machines of 4 cores, each running its own job of 4 ranks with 512 MiB a rank, three times. MiB/s:

| | Median | Range |
|---|--:|--:|
| `ferry_save`, checksums and all syncs included | 3,230 | 3,005 to 3,772 |
| `dd conv=fsync oflag=direct` | 2,870 | 1,500 to 4,970 |
| `dd conv=fsync` | 2,040 | 290 to 2,730 |
| `ferry_save` on a disk capped at 200 MiB/s (one run each) | 200 | 200 |

In the worst pair the save had 71% of what `dd` had just reached; in the other eleven, 88% or more. These were local
disks. No parallel file system was tried.

## Faults

The same machines lost power eight times while they saved in a loop, with unsynced writes dropped. Each time the last save
that had returned was restored, with no wrong word. A really full disk gave `FERRY_ERR_DISK` on all four, and the earlier
save was restored. Those runs were of the first version. `tests/faults/saves.cpp` has the cases that need no such machine.
