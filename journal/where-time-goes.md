# Measuring where Halcyon's time goes

**The problem.** Halcyon gave a rate and two percentiles, and its trace said when a node began each phase. Every phase ends in a collective, so all nodes began the next
together, and the trace could not show who had kept the others waiting, or what ranks waited for. [The rig's page](../rig/README.md#where-halcyons-time-went) describes the tables that do.

| Question | Chosen | What lost, and why |
|---|---|---|
| Who gathers the times? | Nobody in the job. Under `--trace` each rank prints one line of about 650 bytes at the end, which stays on its machine. | A reduction with a place for each node grows with the job on every rank, and changes the collectives that are being measured. Only the histograms are added up, as before: 70 kB, whatever the job's size. |
| How are the shares taken? | Laps: each reading of the clock ends one use and begins the next. A task has four, as it had for its two timed calls. | The node's telemetry knows only what a rank is in right now, and samples of that miss short waits. |
| When is a rank's own part done? | Filling and clearing fence before their barrier, which would have begun with that fence | The last put's return says only that it is queued. |
| Whose clock? | Each machine's monotonic one, set equal where the allocation ends | The time of day may differ by more than a tail lasts. The end of a later collective is spread by full links. |
| How is an older ferry measured? | It is packed with the newer Halcyon, which uses only the public interface | Its own Halcyon prints no such line. |

**Its cost.** With one rank, whose operations take only 3 µs, `perf` found 3.01% of all samples in the clock, the meter and the worker's loop before, and 2.99% after.
Six runs of each by turns, on a busy host, gave medians of 3.1 and 3.2 µs an operation, and spread over 2.9 to 4.8.

**What it cannot see.** A rank's own part of `ferry_init`, `ferry_alloc` and the fold lies inside a collective call, so those rows show how long the phase took and not who was
slow. And an accumulate's wait for room counts as sending: on the rig with one slow link that was 48% of the ranks' time, where the typical accumulate took 33 µs.

## Sixteen machines

**The question.** On one host, cores limit Halcyon, and the new records, the firm seal and witnesses spare cores and round trips. On real links, six of eight cores idled before.
Do those changes gain anything there, and what do ranks then wait for? The rig cannot say, since its links are even unless we make them otherwise, and its delay takes the job's cores.
Sixteen machines of 8 cores are the fewest on which the slowest one has been seen to keep changing. The full size waits for the design for uneven machines: its last run showed
[one machine setting the pace](full-size.md#256-machines), and nothing has been done about that yet.
