# Asking all nodes in an outage ended a job, and missed the far ones

**How it showed.** An independent test of [that fix](given_up_holders_hear_only_each_other.md) cut two machines that had no dealings from each other,
and stopped etcd for a while. One was then expelled. And in a healthy job of 160 nodes with a short `FERRY_EXPEL`, an outage stopped all fences.
`9c759a98` does neither.

**Cause.** A node asked others by watching them, and a watched node that is silent is expelled in the end. It also always began with the nearest,
which were due again before the far ones had had their turn.

**Fix.** It pings them without watching them, in a circle, at a pace that gives each a turn in an eighth of `FERRY_EXPEL`.

**Test.** `stories.outage_makes_harmless_cut_end_job` and `stories.outage_stops_fences_of_large_job`.

**Cost.** None. Nobody else has tried to break this yet.
