# A slow mirror never shed

**How it showed.** K50. One machine of four had a link of 30 Mbit/s, a tenth of the others'. Nobody wrote to the memory that it served, but
it mirrored memory that was written, and held those writes up. It never shed.

**Cause.** `Shedding::is_suspect` went only by the lag of the node's own mirrors.

**Fix.** A primary tells each mirror in its pongs how far that one lags, unless its own link may be full.
A node whose own logs are idle goes by the median of these reports.
That is only grounds for suspicion: the inquiry decides, as before.

**Test.** `Shedding.ASlowNodeThatOnlyMirrorsShedsToo` in `sim.scenarios`.

**Cost.** The protocol has changed. An idle mirror that lags now tests its link too, less often with each test that clears it.

**Attack.** A reviewer who did not write it ran real links that were four, six and ten times slower. A node that only mirrors shed in all six runs, 8 to 10 leases after
the launch; one that also writes took 5 to 7. So the tenfold delay in the simulator's test hides no broken promise. That test still fails on the old code.
