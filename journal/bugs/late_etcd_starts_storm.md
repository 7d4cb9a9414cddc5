# A late answer of etcd started a storm among launchers

**Found by** an independent test of `b208ffd2` on 256 machines.

**How it showed.** A cut of 8 s held fences for 72 s. On the rig, a pause of etcd of 2 s made 64 launchers open 25,000 connections to each other.

**Cause.** Any late read began a canvass, which etcd's proof did not end. If the deputies were late, all asked all, and again every 100 ms.

**Fix, figures and cost.** [Lateness causes no more notes](../storms-among-launchers.md).

**Tests.** `AnOutage` in the simulator counts notes at 64 and 256 machines. `stories.paused_etcd_makes_launchers_call_all` counts the calls to each of 24 real launchers: at most 6, where `b208ffd2` has 96.
