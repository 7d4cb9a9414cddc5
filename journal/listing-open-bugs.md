# Listing the bugs that only the journal named

**Problem.** Each open bug should be in [the known issues](../docs/known-issues.md), with a test that is expected to fail. An audit of b208ffd2 found 18 that only the journal
named, an independent test found more, and the fixes since then left some behind. One of those had become a sentence of the manual that excused it.

**Decision.** Each has a line of its own. It has a test only if that is light and sure to set its scene, since the open tests run beside timed ones.
So the first allocation is shown with 96 ranks in place of 1,024, and the group's array in a quarter of the memory. The bugs below take hundreds of ranks and several cores, and have no test.
An independent test of b208ffd2 showed them, each without any fault. Nobody has tried to mend them, and the causes are mostly from reading.

## Sealed gets in a queue

Three machines of 64 ranks have links of 10 Mbit/s, and each rank reads 256 KiB of rank 0. Without a seal all succeed. With one, gets give `FERRY_ERR_UNREACHABLE`
while answers arrive at full speed, and about half of the ranks still have nothing minutes later.

Only a stream tells a deadline that its queue moves, and `SealedGets` does not. An abandoned get is still fetched, ahead of its repeat. And hedging takes the queue for silence, and asks again.

## A hot block

On 64 machines of 4 ranks at 100 Mbit/s, each rank adds 64 KiB into one block 16 times and fences. About a quarter of the nodes get `FERRY_ERR_TIMEOUT`. The sums are right.

The primary admits writes as they come, until its log has 32 MiB, and then refuses the rest, which cross the link again. Only a confirmation of a node's own write counts as progress.

## A crowd

On 16 machines of 16 ranks at 100 Mbit/s, most ranks read one mebibyte of one rank. A get of 8 bytes from that rank's neighbour takes 10 to 40 s, or times out.

`Primary::try_get` refuses gets of any size and shard while the lane is congested. Replies have no window, so a small one cannot pass the 2 MB in its socket.

## Waiting ranks

16 nodes of 16 ranks share two cores, and each rank puts 4,096 words before it fences. That takes over 60 s, with errors and failovers, and 3 s with a fence after every 512.
Once, with 32 nodes on four cores, a healthy node was expelled.

A rank without free ops wakes every millisecond in `InFlight::reserve`, and reads the state of all of them. The ranks took 82% of the time, and the agents missed their leases.

## Long calls

A review of the calls of 7 to 16 s at the full size found two causes that would do, but did not show that either was the one.

- With one direction of one pair of 16 machines capped at 150 kB/s, the longest call took 5.9 s, and at 80 kB/s 35.7 s. Nothing was logged. `end_a_crawl` acts only under 64 kB/s.
- `Pool::step_back` waits for every parked sum while its rank still counts as at work. So all ranks of a node can step back at once.
