# Mapping only what is in use

**Problem.** Every process mapped the node's whole sparse file: twice the machine's memory, 4 GiB more, and 512 MiB for each rank's
registered buffers. On our machine a rank had 261 GiB of addresses. So `mlockall` filled in all of it, any `ulimit -v` stopped the
job, and `ulimit -f` killed the agent with `SIGXFSZ`. An outside review found all three.

| Option | Why not |
|---|---|
| Reserve the addresses with `PROT_NONE`, and open parts | A reservation counts against `ulimit -v` and `ulimit -l` |
| A mapping for each part of each segment | A system call for each small array and neighbour, and ranks × segments mappings |
| Map up to the highest address in use | Addresses never come back, a rank maps mirrors, and `mlockall` fills in freed segments |
| **Chunks of 2 MiB, at addresses that are chosen and not reserved** | Chosen. The others were not built |

A process picks the middle of the largest gap in its address space, and maps each chunk at its own offset from there when it first
needs it. A place still becomes a pointer by one addition, a chunk is still a huge page, and the kernel joins neighbours into one
mapping. A gate or a shard that appears after a failover is found like any other, on first use.

**When may a chunk go?** Another thread may be reading a copy that has just been replaced, so the agent's freeing of memory is no
signal. But nobody uses a segment after `ferry_free`. So a rank borrows chunks in the name of a segment, and gives them back then.
Eight idle chunks stay, so small arrays come and go without a system call. Gates and the cache are kept for good, as is all that
the agent maps.

**The file does not grow.** We first meant to extend it on demand, which needs a protocol so that nobody touches a page beyond its
end. But a sparse file's size costs nothing. The agent makes it as large as both limits allow, once, and lowers what the node may hold
to match. A limit then looks like a small `FERRY_MEMORY` to everything else. The price is fixed shares: where room is short, the
cache, registered buffers and bounce buffers get a sixteenth each, used or not.

**What it costs.** One node of two ranks on four cores of a busy machine; five alternating runs, each the best of many rounds.

| | Before | After |
|---|--:|--:|
| A rank's addresses, with one part of 64 MiB in use | 261 GiB | 84 MiB |
| An 8-byte get from a neighbour | 25.3 to 25.4 ns | 27.8 ns |
| An 8-byte put | 57.4 to 57.9 ns | 58.8 to 59.3 ns |
| Allocating, reading and freeing a small uneven array | 91 to 380 µs | 91 to 320 µs |
| The same for 64 MiB | 66 to 94 ms | 53 to 85 ms |

The last two rows show the machine's load more than the code. Over 4,000 small arrays the job made 56 more calls of `mmap`, `munmap`
and `mprotect` than before, in all. The get is slower, by one look into a table of recent loans. At first that cost 4.4 ns, and we
blamed the copying of a struct; building it in place changed nothing. The table's index was a hash of the segment's place, so the look-up
had to wait for a chain of loads. Indexing by segment and rank, which are known at once, brought it to 2.5 ns.

**Not solved.** The agent maps everything that the node holds, so `ulimit -v` bounds a node and not only a rank. And `mlockall`
after an accumulate-only phase has begun fills in that phase's sparse partial sums, as far as the rank has mapped them.
