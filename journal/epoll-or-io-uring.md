# epoll or io_uring in the lanes

**Chosen: epoll.** io_uring was built in two ways, and neither was faster. Its code is in commit `67b30f1`, behind
`FERRY_IO`: about 330 lines, and liburing.

## The problem

A lane makes one `epoll_wait`, one `recvmsg` for each ready connection, and one `sendmsg` for each connection that it
flushes. io_uring can fold most of those into one call. Many clusters forbid it, so it could only ever be a second path
beside epoll, and has to pay for being one.

## The options

1. **epoll**, level-triggered. A large payload is received straight into its destination.
2. **Ring, polling.** A multishot poll on each connection and on the doorbell, and then `recvmsg` as before.
3. **Ring, receiving.** A multishot receive into 32 provided buffers of 72 KiB, so that one call collects every
   connection's bytes. Each payload is then copied once more.

In both rings the small sends of a flush share one submission, direct gets are read by multishot receives, and a spinning
lane looks for traffic by reading a flag (`DEFER_TASKRUN` with `TASKRUN_FLAG`). Large payloads are lent with `sendfile` in
all three. A receive queued straight into a get's destination was not built: that destination can be withdrawn at any
time, and a queued receive cannot be taken back at once. `SQPOLL` was not tried; it needs one more busy thread.

## The figures

A quiet 32-core machine (AMD EPYC, virtual, Linux 6.18), over loopback. Three rounds, with the options in turn within each;
every run is shown, in order, and every answer was right. The base was `0601519`, and the code was rebased afterwards.

    bench/variants "FERRY_IO=epoll FERRY_IO=uring-poll FERRY_IO=uring-receive" zipf:4x4 uniform:16x16 agent latency

| | epoll | Ring, polling | Ring, receiving |
|---|---|---|---|
| **Halcyon**, 1.5 s, 16 MiB per rank; thousands of operations/s | | | |
| 4×4, Zipf | 235, 204, 235 | 232, 225, 237 | 222, 189, 235 |
| 4×4, uniform | 175, 170, 182 | 158, 172, 179 | 172, 164, 178 |
| 16×16, Zipf | 228, 215, 231 | 222, 211, 225 | 187, 179, 189 |
| 16×16, uniform | 166, 158, 173 | 169, 154, 169 | 134, 128, 146 |
| CPU per operation at 16×16, Zipf, µs | 103, 108, 101 | 105, 109, 104 | 122, 126, 120 |
| **`ferry bench agent`**, 0.8 s | | | |
| 4 KiB, unpaced, on one core; thousands/s | 299, 363, 328 | 276, 294, 332 | 279, 300, 323 |
| 64 KiB, unpaced; thousands/s | 61, 55, 63 | 57, 58, 68 | 55, 59, 63 |
| 4 KiB, paced; p99 in ms | 87, 4.0, 38 | 10, 3.8, 2.5 | 31, 34, 2.3 |
| **`ferry bench latency`**, across nodes; µs | | | |
| Get of 8 B | 12, 17, 14 | 14, 20, 16 | 21, 20, 16 |
| Get of 64 KiB | 26, 41, 26 | 28, 53, 41 | 52, 52, 26 |
| Accumulate of 8 B | 34, 31, 38 | 52, 45, 38 | 37, 46, 38 |
| Accumulate of 64 KiB | 79, 83, 95 | 122, 108, 101 | 112, 118, 110 |

## Why

- The polling ring ties with epoll on throughput. The receiving one loses 18 to 19% at 16×16, where the cores are full;
  its extra copy is the likely cause.
- On the four latency rows, neither ring beat epoll in any round.
- The paced p99 is the one row that favours a ring. It varies twentyfold between epoll's own runs, so three short runs
  settle nothing there.

The guess was that the 4 KiB row would gain, having the most calls for each byte. It did not. Nothing was profiled, but a
lane under load already carries many messages in each call, and a ring does nothing about TCP's own work, which on
loopback the sender pays for both ends. A real network card, or hundreds of busy connections on a lane, could change that;
neither was measured.

The rings were not put through the fault tests, whose injector of resets does not see what a ring sends.
