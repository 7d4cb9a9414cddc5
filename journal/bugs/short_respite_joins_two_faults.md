# Open: faults with only a short respite between them count as one

**How it showed.** One of four machines was expelled, though none of its faults lasted for `FERRY_EXPEL`. No mirrored memory was lost. Either its link
was up for 0.01 s between cuts, or it lost large packets for nearly `FERRY_EXPEL`, was well for 0.3 s, and was then cut off. With 0.2 s and 1.5 s it stayed.
In the simulator, a respite of one or two leases after a half-failure was too short in two of about 19,000 runs.

**Cause.** A silence ends only with an answer. A silent node is [called eight times in a lease](flapping_link_counts_as_one_cut.md). A half-failed one
counts as cut off until data moves again, and for that a stalled connection must send again, or time out and be replaced.

**What was tried.** The more frequent calls shortened the respite that a cut needs. No change was tried for half-failures. If pings ended that silence,
a node that moves no data would never be expelled. If the count began anew when pings stop, a half-failed node that then crashes, or whose pings
are held up now and then, would be expelled late. A new connection for each trial would help, but some respite will always be too short to be seen.

**Test.** `tests/open/short_respite_joins_two_faults.sh`.
