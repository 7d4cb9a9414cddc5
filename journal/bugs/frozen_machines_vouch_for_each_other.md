# Open: machines that were frozen together vouch for each other

**Found by** the author of [the vouchers for sealed gets](expelled_frozen_rank_reads_sealed_bytes.md).

**How it shows.** Two machines of six are frozen with their clocks until they are expelled. The others unseal a segment, put 42 and fence. The two wake, and reach each other before the job. Their ranks get 0 with `FERRY_OK`.
Those ranks have been reported as failed by then.

**Cause.** A sealed get takes the word of any other machine, and that may know no more than this one.

**What was tried.** A node took only the word of the event log, or of a *fellow*: a node of another machine that has the other copy of some shard, in the views of both. The last holders of a shard are not expelled, so one of the two knows.
A get that another machine had answered no longer counted, so sealed gets went through the agent and not over the rank's own socket. That is 35 lines in `core/lane/vouchers.cpp`.

The script then passed, and so did 1,500 seeds of the simulator with doubted clocks. Halcyon on 8 nodes made 118, 114 and 106 thousand operations a second, against 100, 131 and 117, by turns on a busy machine.
A rank that waits for each sealed get made about 13,000 a second, against 20,000.

It was not kept, for two reasons:

- With one machine of four cut off, sealed gets waited for 2.3 s in 3 runs of 8, and for at most 0.1 s in 8 without it. Gets through the agent [wait for etcd's election](sealed_get_waits_for_election.md), as 3 runs of 10 with `FERRY_DIRECT_GETS=0` confirmed.
  So it brought that bug, which takes only one crash, to jobs that are spared it now.
- A node without a fellow, such as a drained one, still took anybody's word. With the log's alone it would make about eight gets a second, and none while that is away.

A next try should keep the rank's socket, and ask the fellow beside each such get.

**Test.** [`open.frozen_machines_vouch_for_each_other`](../../tests/open/frozen_machines_vouch_for_each_other.sh), which is expected to fail.
