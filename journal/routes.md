# Choosing each operation's route in one place

## The problem

The library had grown around two classes. One issued every get and write, spanned four files, and called itself again
through the partial sums. The other held the pool of ops, the requests, the warnings, the filling of the cache and the
rank's sockets, and nine files took its mutex. The conditions for each route were spread over five files, so nobody could
say which route an operation took. The simulator had its own copy of them, and that copy had drifted:

- It sent a sealed get to the cache after a failed attempt in shared memory. The library never does.
- It held a sealed get back behind the rank's relayed writes. The library does not.
- It locked stripes for a write although the shard's log was closed. The library looks first.

## The options

| Option | |
|---|---|
| Run the library itself in the simulator | The best test. But the library blocks in system calls, and the simulator stops a rank between any two steps of a write. It would need threads, and lose its replay. |
| A list of route objects, each with a virtual "can you take this?" | The conditions stay spread out, and a get of 50 ns pays for the calls. |
| Gather every fact, and then decide once | Some facts need the mutex, which a local get must not take. Others are known only once the op has its buffer. |
| **Pure functions over facts whose defaults are cautious** | Chosen. A caller leaves out what would be dear to learn, and asks again when a route falls through. |

Only the last was built. The simulator now calls `route_of_get` and `route_of_write`. It still gathers the facts itself,
and has no sockets for ranks, so the route over a rank's own socket is tested only with real processes.

The code that tracks ops knows neither sockets nor the cache any more. It sees a `Transport`, which the rank drives while
it waits, and a `GetHandler`, which takes fetched data. Partial sums are a stage above write: they hand it pieces with
other addresses, and write never calls them.

## What it cost

Both libraries ran in turn with the same agent and programs, as 2 nodes of 2 ranks on 4 cores of a 32-core virtual
machine. That machine was busy with other work, so the ranges are wide, and a difference of a few per cent would not show.

| Median, and range | Runs of each | Before | After |
|---|--:|--:|--:|
| Same-node get of 8 B, µs | 7 | 0.061 (0.050 to 0.069) | 0.051 (0.051 to 0.077) |
| Same-node get of 1 KiB in 16 rows, µs | 7 | 0.170 (0.105 to 0.170) | 0.099 (0.099 to 0.174) |
| Halcyon, 16 MiB per rank, thousands of operations/s | 20 | 33.6 (17.5 to 48.7) | 33.0 (13.5 to 47.7) |
| Its CPU time for an operation, µs | 20 | 57.0 (52.6 to 73.2) | 58.1 (52.9 to 85.5) |

The gets' medians differ only by which runs were disturbed; their best runs are alike.
