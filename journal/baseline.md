# The baseline

Commit `ab4fde2` (`ab4fde207fc07cf3410394f4dc55ab750f4fe73c`) was the first that ran Halcyon from start to finish.

It is not a naive version. Failover, merging, lanes, polling and gets that land in place were written with the first
core, because they shape it. It lacks the cache, huge pages, lending and direct gets.

A quiet 32-core AMD EPYC virtual machine, where `floor` gives 24.5 µs of CPU per mirrored operation and a round trip of
104 µs. Default sizes, 250,000 tasks, seeds 1 to 3, mirrored, every run verified.

| Shape | Popularity | Operations/s, three runs | CPU per operation | p99 of a get | p99 of a fence |
|---|---|---|---|---|---|
| 4×4 | Zipf | 120,215; 127,477; 133,369 | 146 µs | 0.84 ms | 1.8 ms |
| 4×4 | uniform | 118,744; 127,848; 126,527 | 147 µs | 0.78 ms | 1.2 ms |
| 16×16 | Zipf | 141,743; 139,357; 144,631 | 146 µs | 11.4 ms | 27.5 ms |
| 16×16 | uniform | 138,516; 132,129; 130,147 | 159 µs | 15.3 ms | 24.4 ms |

The last three columns are medians. The design's figures come from a Xeon on which the floor is 14 to 15 µs, so only
ratios from one machine can be compared.
