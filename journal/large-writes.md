# Large writes: timing out without memory, and overlapping the source

## A put that could not time out

A write is accepted whole or not at all, and one that times out leaves its buffer free. So when a target stopped in the
middle of a large write, the library copied the rest. If that copy failed, as under `ulimit -d`, it waited for the target
without limit: a put of 128 MiB with a timeout of 500 ms sat out a pause of 15 s.

Once the first piece has gone, there is no true status left to return. So the choice must be made before it goes.

| Option | |
|---|---|
| A new status, "partly applied" | Every caller would have to handle it, and an accumulate could not be repeated. |
| Keep reading the caller's buffer after the call | A blocking call has no request with which to give the buffer back. |
| Reserve address space first, or refuse | True, but under a limit a large put would fail even when every node is healthy. |
| **Reserve address space first, or else a file in memory; refuse only if there is neither** | Chosen. |

The reservation is not touched unless the write times out, so it takes no memory. A write of one piece needs none, and
writes below 2 MiB reuse one, so only larger ones pay two system calls. `ulimit -d` and `-v` do not count the file. It is
not used under a lower `ulimit -f`, nor where the kernel never overcommits, since filling it could then fail.

## A source that overlaps its target

An access is in place on some routes and a private copy on others. Adding words 0 to 4 of an access to words 1 to 5
therefore read sums that it had just made on one route, and the old values on another, against the third promise. Puts
and gets of several rows or pieces had the same fault.

Copying backwards, as `memmove` does, is not enough for strides and vectors, nor for pieces that the agent applies while
later ones are still being read. Refusing the call would depend on the route too. So a transfer whose two sides may
share bytes goes through a private copy. The test compares the spans of the two sides, so interleaved rows that share no
byte are copied as well.
