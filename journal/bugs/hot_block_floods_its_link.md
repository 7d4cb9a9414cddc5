# Open: hot block floods its link

**How it showed.** With no fault and the default settings, 240 ranks on 15 machines each add 2.5 MiB into one 64 KiB block of rank 0, over
links of 1 Gbit/s. That needs 5 s. But most of it is sent many times over, so the link is full of writes that are thrown away, and fences
toward a healthy, working target time out.

**Cause.** from nine nodes on, their windows (4 MiB each) exceed the shard's quota (32 MiB). Primary::admit
(src/core/replication/primary.cpp) then takes one write from each node and refuses the rest, and after a Retry Stream::resend
(src/core/lane/stream.cpp) sends all 64 writes of the window again.

**Fix.** None yet. The script says what is known.

**Test.** [`open.hot_block_floods_its_link`](../../tests/open/hot_block_floods_its_link.sh), which is expected to fail.
