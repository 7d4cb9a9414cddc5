# Open: a shard's copies differ after an allocation was refused during a move

**Found by** the simulator, in one of 1,089,500 seeds: `SIM_CLOSE_GROUPS=1 ferry-sim --seed 750044171`. `881f917f` fails it too.

**How it shows.** The final audit says that the copies of `s3` differ. The primary has one segment, of 512 bytes, and the mirror has none.

**Cause, from the trace alone.** The mirror was moving while rank 3 allocated. The retiring mirror refused the segment twice, and the rank got `FERRY_ERR_NO_MEMORY`, as others did. It failed 50 ms later.
So this looks like memory that is never given back, and that no handle names. That was not proved, and it has not been tried on real processes.

**Fix.** None has been tried. It has no test but that seed.
