# A checkpoint that is whole, and fits any job

**Problem.** A save held one segment. A program with two arrays and an iteration count made three saves, and a crash between them left
a mixture. And only a job of as many ranks could read one, though a preempted job often comes back on fewer machines.

## One save of several things

| Option | Why not, or why |
|---|---|
| Saves as they were, and an index that is renamed over the old one | A second way to commit, with its own crashes, and each save would have to keep two generations. Not built. |
| A file for each segment and rank | 4,096 ranks with 20 arrays would make and sync 81,920 files. Not built. |
| **The same attempt, with one file for each rank and the state in the manifest** | The commit is the one that [was tested](saves.md). `ferry_save` is the case of one segment and no state. |

The state must be the same on every rank, and the call compares it. The other choice was to save the first survivor's. That never
refuses, but it quietly loses a seed that differs by rank, and which one it keeps depends on who has died. The price is that a C
struct must have its padding cleared.

`tests/faults/saves.cpp` stops a rank before each of its syncs, renames and removals in turn, reads the folder as a crash of the whole
job would leave it, then kills that node and lets the others finish. It does not drop unsynced writes, and no power cut has been
tried on this format.

## Reading any range

One checksum for a whole part meant reading all of it to trust any of it. Now each 64 KiB has its own, in a table behind the part,
which costs 8 bytes in 65,536. With 4 ranks of 128 MiB on one busy virtual machine, five alternating runs, in MiB/s:

| | Save | Restore |
|---|--:|--:|
| One checksum for each part | 3,342 (2,952 to 4,518) | 2,837 (1,407 to 2,873) |
| One for each 64 KiB | 3,736 (3,407 to 4,215) | 2,850 (2,151 to 2,971) |

The noise is larger than any difference.

The library knows only bytes, so it does not deal a segment out anew: it would have to guess where an element may be cut. Python
knows the tiles, and loads by making a new array and reading each tile's range. It does so even with as many ranks, so there is one
path. The description used to be a label of 4 KiB at the start of each part. It is now the save's state, and the label has gone.

Opening is collective unless the program asks otherwise. Machines may see a shared folder at different ages, and ranks that opened it
separately could load two different saves without any error.

**Zarr and HDF5.** Anything with a shape, a type and slices can be read, so one function serves both. Only Zarr is written: its chunks
are separate files, while parallel HDF5 needs MPI. A missing chunk reads as zeros, so the array gets its name only when it is complete.

## Removing only what we made

A save removed every folder beside it called `save-N`, and a user who kept `run/save-100` lost it. We then looked at every removal.

| What | The proof was | It is now |
|---|---|---|
| An earlier save | Its folder's name | A file in it whose name repeats the number. Only `rank-N` and that file go, and the folder if it is then empty |
| `save-discarded` | Its name | Not used: the proof is renamed, where the folder was |
| The pid file, and `FILE.new` | None: they went even if the job never started | The launcher's random mark, in the file and in the draft's name |
| A job's meeting folder | Reading the call just before | Each run has a folder with a random name, and removes that. Machine 0 still clears earlier runs of its job's name, in ferry's private folder |
| The launcher's scratch folder | A random name of 64 bits | The same |

The proof of a save is also its state: `begun`, `saved`, `discarded`. A separate marker would have had to go either first, so that a
crash strands the parts, or last, so that a rank that wakes late can commit a folder that is half removed. A crash between making the
folder and the proof leaves an empty folder for good, which is the right way to be wrong.

**A wrong guess.** At first only folders with a proof counted when the next number was chosen. But NFS may show a new name late, and
a save could then get a lower number than the one it replaces. So the number is above every `save-N`, whoever made it.

The meeting folder was only a suspicion. **Our first test of it passed on the old code,** because it started the next job at the first
`unlinkat`, when `remove_all` already held the old folder open. Started just before that folder is opened, the next job lost its call.
