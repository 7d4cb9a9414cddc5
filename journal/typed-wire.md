# A struct for each kind of message

## The problem

All messages shared one struct with a dozen fields, and each kind borrowed those that it needed. In a pong, `acked`
meant "follows the log" and `attempt` meant "is a datagram". The TCP code knew which kind began a repair. Every new
feature gave some field one more meaning, and nothing told a handler which fields it could trust.

## The options

| Option | For | Against |
|---|---|---|
| Keep the one struct, and add accessors with good names | The smallest change | Any handler can still read any field |
| Headers of different lengths | Small messages get smaller | The decoder must trust a length before it has checked the header's checksum, or check twice |
| A schema compiler | Versions and byte order come free | libferry may link only libc and libstdc++, and all agents of a job are one build anyway |
| **Plain structs inside a header of fixed size** | The decoder is unchanged, and nothing is allocated | Every header is as long as the longest, and a struct must have no padding |

Only the last was built. The header is as long as its largest body needs, which came to the same 120 bytes as before.

Each struct checks itself against its payload, once, when a lane or the conductor receives it. Each also gives a
`Handling`, which is all that a transport may know: request or reply, datagram, the start of bulk, and so on. The threads
of the agent see only `AgentTransport`, of which TCP is one implementation.

An invalid message is dropped, with one exception. A mirror that dropped an entry of the log would leave its primary
waiting for ever, so it declines the shard, as it always has.

Writing the structs showed one kind that was really two: a logged write, and a write without an origin that carried
part of a repair. The second is now `LogImage`.

## Checks

The simulator draws its faults from the seed as the protocol runs, so a change in behaviour changes the rest of a run.
Seeds 1 to 2,000 took 8,666,579 steps both before and after, with equal counts of writes, reads, retries and failovers.

Halcyon ran on four cores of a busy machine, before and after in turn. The figures are medians, with ranges.

| Job | Runs | CPU µs per operation, before | After | Thousand operations a second, before | After |
|---|---|---|---|---|---|
| 4×4, 16 MiB a rank | 6 | 67.5 (61.5–71.2) | 66.7 (58.2–67.5) | 40 (30–49) | 41 (31–57) |
| 16×16, 2 MiB a rank | 3 | 133 (124–139) | 128 (124–131) | 29 (28–31) | 30 (28–31) |

That shows no cost, but the noise would hide one of a few percent.

**What the new shape cost.** Halcyon before the library was divided (`fc44fd2`) and after the wire was typed (`6fe0594`), in turn on an
idle 32-core EPYC, seven runs each, in thousands of operations/s: 292 (worst 274) against 295 (291) at 4×4, and 214 (208) against
215 (207) at 16×16. An earlier series of five, on a host that was taking cores away, ranged from 30 to 277 and showed nothing.
