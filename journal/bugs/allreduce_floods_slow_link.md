# Open: allreduce floods slow link

**How it showed.** With no fault, on nine machines with links of 100 Mbit/s, each 256 KiB of an allreduce takes several times as long as the
last, and the agents' memory grows without bound. So an allreduce of 3 MiB, which needs about 5 s, never ends.

**Cause.** Collectives::advance sends the whole Arrive again every eighth of a lease, whether or not the last has left the send queue: 17
Mbit/s from each of 8 children. And repeat_outcome answers each stale one, and each Query, with the whole Outcome. The next round waits
behind that, and adds more meanwhile.

**Fix.** None yet. The script says what is known.

**Test.** [`open.allreduce_floods_slow_link`](../../tests/open/allreduce_floods_slow_link.sh), which is expected to fail.
