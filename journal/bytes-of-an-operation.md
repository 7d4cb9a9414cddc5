# Where the bytes of an operation go

On real machines the links are the limit, so Halcyon's rate is a link over the bytes of an operation. This is the account for the full size: 256 nodes, 16.8 million blocks in each array, Zipf(0.99), and a first iteration
in which a node runs 104,000 tasks, which is 40 s at the target rate. We counted crossings for drawn tasks, with the rules of the cache and of the slots. A packed sum has 29.1 KiB.

| KiB an operation | Before | The least | Why no less |
|---|--:|--:|---|
| Gets that miss | 21.6 | 19.9 | 47% of a node's gets are its first of that block. In the second iteration it is 19.5 against 16.3, and in a first of 10 s, 23.8 against 23.4 |
| Sums, to their home or to the mirror of their slot | 9.7 | 8.2 | A term must leave its node before its fence. Of the 256 that a node has between fences, 85% are for different blocks |
| Sums, from the home to its mirror | 6.2 | 5.6 | 36% go to slots, and are spared this. Sixteen times the slots would take 43% |
| The fold | 0.1 | | With those slots 0.3 |
| Headers of ferry, TLS and TCP | About 0.4 | | Reckoned as 1%, for packets of 9,000 bytes |
| **All** | **38** | **34** | |
| The repair of one lost machine | 0.2 | | 16 GiB, among 80 million operations |

The model of the whole job has 39, and the one real run had 42 with far fewer tasks. Uniform traffic has 62 whatever we do.

**So the defaults can lose a tenth at most,** and no cache or slot does better. Two million operations a second need links of 270 MB/s even then, if every byte of them is used.

| Option | Gain | Verdict |
|---|--:|---|
| [A cache that keeps up with its misses](cache.md#later-half-of-the-spare-memory) | 1.2; from the second iteration on 2 | Built. It is the largest |
| [A precision that the program declares](precision.md) | 12 for real integrals, 15 for Halcyon | Built. It is no default, since the program must round |
| Hold sums back until a node's ranks can merge them | At most 1.5 | Not built. Ranks fence at different times, so each would have to wait for the others |
| Four or sixteen times the slots | 0.3; 0.4 | Not built. The fold eats half of the gain |
| Pack all sealed memory that happens to pack | 16 | No. Halcyon's input is small whole numbers, and real integrals do not pack unless they are rounded. That would be a gain for the benchmark alone |
| Run a task where its output lives, or mirror sums only at the end | 6; about 8 | No. One changes the job, and the other what a fence promises |
