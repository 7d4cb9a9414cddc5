# A moved `--output-dir` kept ranks and heirs out

**Found by** an independent test of b208ffd2.

**How it showed.** After `mv logs logs.1`, a killed rank was given up for good. When the others died too, no heir read the fenced memory.

**Cause.** The launcher opened the log by its path for each new process, and took any error for a reason to give the rank up.

**Fix.** For a newcomer it makes the folder again. If the file cannot be opened, its disk is full, or the disk does not answer within a
second, the rank writes where the launcher does, which says so. A full disk needs its own look: the file opens, and Python then fails at its first
`print`, which counts as an exit by itself. The open is in a thread, since it had also been a way to hang the launcher's loop.
The first ranks are still refused, as nothing is lost then.

To hold each file open for the next process was weighed. It costs a descriptor for each rank, and writes into files that have been deleted.

**Test.** `stories.broken_log_keeps_rank_out`: moved, full, read-only, and a file in the folder's place. A disk that hangs was not tried, nor a quota, which does not show as a full disk.

**Cost.** The loop may wait for a second, once for each hang.
