# Launchers stayed with a member of etcd that slowed down by degrees

**Found by** somebody else's attack on [the limit that follows etcd's pace](slow_etcd_stops_failover.md), which had caused it. No release has it.

**How it showed.** One member of three took 1, 2, 4 and then 6 s for its answers. Its launchers never left it, took each answer for a new absence, and had their healthy machines expelled.

**Cause.** The limit grew with the answers, up to 12 s, and only a failure changed the member. Nothing compared it with the others.

**Fix.** In the time beyond the first 1.5 s, a request goes to any member that answers a real read sooner. The limit ends at 4.5 s, below the silence that counts as an absence.

**Test.** `stories.slowing_member_of_etcd_expels_healthy_machines`.
