# A hot block flooded its link

**How it showed.** With no fault, 240 ranks on 15 machines each added 2.5 MiB into one 64 KiB block, over links of 1 Gbit/s. Most of it was
sent many times over, and fences toward a healthy target timed out.

**Cause.** From nine nodes on, their windows (4 MiB each) exceed the shard's quota (32 MiB). The primary then takes one write from each
node, and after a refusal the stream sent its whole window again, with the writes that had been taken. Other shapes showed two more causes.
Every late request brought a probe of up to 256 KiB, again and again. And a rank timed out while its writes waited behind its neighbours'.

**Fix.** A `Retry` names its write, and the stream goes back only that far. It then keeps half of what the primary has taken on its way,
and adds an eighth of each confirmation (`core/lane/throttle.h`). So after the first window, at most an eighth is sent in vain. A path that has
passed a probe gets no other while its oldest requests are answered. Such answers also count as progress for all ranks of the node.

**Test.** `Overload.WritesToAFullLogAreSeldomSentTwice` and `Overload.APathIsNotProbedAgainWhileItsQueueMoves` in `sim.scenarios`, and
`faults.NarrowLink.NoRankTimesOutBehindTheOthersOfItsNode`. The first case now takes 7 s and 737 MiB, for 600 MiB of accumulates. With 31 senders
of 256 KiB at 200 Mbit/s it is 430 MiB for 248: each sender's first window is still mostly refused.

**Cost.** The protocol has changed. After a refusal or a reset, a stream has its full window again only once 32 MiB have been confirmed.
What that costs on a long link was not measured.

**Attack.** A reviewer who did not write it ran 11 senders of 1 MB and of 200 KB at 200 Mbit/s, also with a crash of the primary, pauses of its mirror, and
resets. Every sum was exact, each rank's puts stayed in order, and nobody timed out. The simulator's tests still fail on the old code. Three faults came of it and of reading:
[a timeout behind other shards](timeout_behind_another_shard.md), [none where one was due](neighbours_gets_stop_the_clock.md), and
[a throttle that stayed shut](throttle_stays_shut_behind_held_writes.md).
