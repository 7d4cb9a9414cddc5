# The cache of sealed segments

**Problem.** Two of Halcyon's three operations are gets, and at the target size the hottest block alone would draw
4.7 GB/s from one node.

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| Who fills it | The rank whose miss came back | The lane | A hit then needs no agent, and lanes are the scarce threads. Concurrent misses are joined in the stream, separately |
| What it keeps | A block that was asked for more often than the one it would replace | Least recently used | LRU copies every miss into a line. With uniform traffic that is one more 64 KiB copy on almost every get, for nothing |
| How it is shared | A version on each line, checked after the copy | Locks or reference counts | A reader may be stopped or killed at any point, and holds nothing |

LRU was not built. The cache and huge pages came in one commit (`4144b7d`), so these figures are for both. They are
thousands of operations/s on a quiet 32-core EPYC, run alternately with the baseline, `ab4fde2`:

| | Baseline | With them | Hit rate |
|---|---|---|---|
| 4×4 Zipf | 120, 127, 133 | 206, 205, 213 | 0.72 |
| 4×4 uniform | 119, 128, 127 | 135, 138, 139 | 0.08 |
| 16×16 Zipf | 142, 139, 145 | 180, 178, 170 | 0.55 |
| 16×16 uniform | 139, 132, 130 | 137, 131, 129 | 0.015 |

**What it costs.** Uniform traffic at 16×16 lost 1%, which is within the noise. The fence's p99 under Zipf rose (16×16:
25 to 32 ms before, 30 to 42 after), because ranks now reach the hot output blocks sooner.

**A bug that the simulator found:** a get that joined another's fetch could be answered with bytes that had been read
before it was issued, which matters on a node that was expelled meanwhile.

**Limits.** It grows to 1/8 of what the node exposes and does not shrink. A node that exposes under 4 MiB has none. A strided
patch uses it only if it lies within one 64 KiB line.

## Later: a cache that grows

**Problem.** At an eighth of what the node exposes, a quarter of the looks at 4×8 miss, while most of the machine's memory is free.

The figures are thousands of operations/s in runs of about 2 s at 4×8, by turns, on a 32-core EPYC over loopback. The switches are in `0d2f0d9e`
and its ancestors.

| Option | Hits, from 0.75 | Without growth | With it |
|---|--:|---|---|
| Eight times the size, at the sealing | 0.86 | About 350 | 327, 301, on a disturbed host |
| 2 MiB for 16 misses that find a set full | 0.82 | 350, 410, 401 | 332, 374, 369 |
| For 64 | 0.79 | The same | 317, 390, 384 |
| The same, uniform | 0.44, from 0.12 | 291, 322, 308 | 302, 333, 337 |
| 8 MiB for 256 | 0.79 | 408, 467, 468 | 390, 435, 452 |
| The same at 16×16 | 0.62, from 0.58 | 229, 249, 247 | 231, 252, 247 |
| **That, but at most four times a second** | 0.76; uniform 0.16 | | Not measured by itself |

**A wrong guess:** that more hits mean more speed. Under Zipf the time saved in gets came back in claims, sums and fences, and a short job paid for
lines that it hardly used. Larger steps did not mend that. So growth is paced, and is meant for long jobs on full links: without the pace, ten seconds
brought the hits to 0.89. With the pace and [the other changes](cost-of-an-operation.md#all-together), two pairs at 4×8 were level.

**A long run on full links does gain, so the growth stays.** These are verified runs of 60 s on [the rig](rig.md), by turns: 6 machines of 4 ranks at 400 Mbit/s, with Zipf and 32 MiB a rank.
`FERRY_CACHE` set the bound.

| The cache may grow from 32 MiB to | Hits | KiB on the wire for an operation | Operations/s |
|---|--:|--:|---|
| No more | 0.68 | 22.3 | 11,182, 11,186, 11,130 |
| 50 MiB | 0.71 | 21.5 | 11,662, 11,771, 11,661 |
| **All that the node exposes, 256 MiB** | 0.81 | 18.3 | **13,901, 14,024, 14,094** |

The last row holds a third of the input, which no large job can. The second has the proportion of a node that exposes 8 GB on a machine of 32 GB, so expect its 4 to 5% there.
And the run must be long: on 16 real machines an earlier form hit 57% with and without growth in 12 s. We reckon that most misses were still of blocks that the node had never asked for.

- Adding sets used to move nearly every block. With linear hashing a new set takes half of one older set's blocks, and a look also tries those older sets. So no line is lost.
- A recall comes up to 250 ms after the slack is touched, and a program can fill memory faster. So all caches of a machine together add at most half of its slack
  to their eighths, and none exceeds what its node exposes.

## Later: half of the spare memory

**Problem.** At the full size a machine has 32 GiB, of which about 14 are spare, and the cache took 1 GiB and then crept to 1.5 at 32 MiB a second. A node misses 150 MB a second.
[Gets are over half of all bytes](bytes-of-an-operation.md).

These figures are KiB of gets for each operation, with 208,000 gets of one node of 256 in each 40 s. They are from a model of the sets and the sketch, except the row that was chosen, which is the shipped class on 7 GiB of real memory.

| | First 40 s | Second | Third | GiB after 40 s of uniform traffic |
|---|--:|--:|--:|--:|
| As it was | 21.6 | 19.5 | 18.8 | 1.5 |
| The same pace, up to 12 GiB | 21.6 | 19.1 | 18.0 | 2.2 |
| 4 GiB at the sealing | 20.2 | 18.2 | 17.7 | 4 |
| Eight lines for each miss that finds its set full, up to 7 GiB | 20.4 | 17.4 | 16.8 | 7 |
| **The same, but each 16 lines must be earned by the second request of a kept block** | **20.4** | **17.4** | **16.8** | 1.8 |
| No limit at all | 19.9 | 16.3 | 15.1 | |

**A wrong guess: that a cache could be warm within seconds.** The model of the whole job had 4 GiB take an operation from 39 KiB to 32, but it filled them for free with the most popular blocks. A block crosses
the link when a node first reads it, whatever the cache, and in the first 40 s that is 47% of all gets. To fetch ahead would need the popularity, and 4 GiB take the link for 14 s. So the gain is 1.2 KiB at first, and 2 from then on.

- **The bound was only half of the trouble, and the pace the other.** A block must find a free line at its first request, since a full set admits it only at its third.
- Second requests alone were not enough. After a recall all blocks were popular already, none had a second request, and a test waited in vain for the cache in one run of six. So a miss of a block with eight requests earns too.
- Linear hashing leaves old sets full while new ones are empty, so the cache must grow about twice as fast as blocks arrive. An index apart from the lines would mend that, and was not built: it could gain 0.5 KiB at first.
- **First touches cost 2.5 s of a core for each GiB** on a virtual machine whose host must find the pages, and next to nothing if they were used before. A step of 8 MiB holds up one get for up to 0.1 s on a crowded host. That is why traffic which does not repeat earns nothing.
- On the rig, with 8 machines of 4 ranks and 128 MiB a rank, two iterations sent 22.2 KiB an operation against 23.9, and hit 74% against 69%. All shared four busy cores, so the links were not full, and the rate *fell* by 6%, with 108 µs of processor time against 100. That is one run each.

**How it gives way.** A recall comes when the slack is touched, which is too late for gigabytes. So the excess is kept below what the machine still has spare, and the agent looks every 20 ms while that matters. It gives back only the difference,
without a recall, so that parking and buffers can go on borrowing. Giving back 7 GiB took 0.07 s in one process; small pages take far longer, so a rank whose steps get those stops growing the cache.
`ferry_buffer_alloc` shrinks the cache itself, and a pool's tallies count the excess as room.

**What is left.** Nodes that share a machine keep the old bound, since an allocation counts only its own node's cache as room. For the same reason another job's allocation can be refused beside a large cache. And an agent that is stopped gives nothing back.
