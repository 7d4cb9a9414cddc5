# Local ranks' visitors took more places than a copy has

**Who found it.** The simulator, in `sim.pools_running_ahead`.

**How it showed.** Seed 3000202: "a copy of s3 has tallies for which no room is set aside". That copy had 6 resident tallies, 12 archived ones
and 6 of visitors, who share 4 places: 24 in room for 23. No sum was wrong, but the memory was not counted.

**Cause.** A lane refuses a visitor's write while no place can be had. A rank on the primary's node applied its write itself and put it into the
local log, where nothing can be refused. A full primary closed that log, but only at its next turn, and had to take all that was in it.
[The design](../room-for-tallies.md) knew of this excess, and set nothing aside for it. It hid in the room of residents and archives, which is
seldom all in use.

**Fix.** A visitor's write to a shard with a log always goes through the lane (`lib/rma/visitors.h`). A full primary no longer closes the local
log, since only residents write to it.

| Option that lost | Why |
|---|---|
| Set room aside for the excess | It is all that a node's ranks can have in flight, for every copy. |
| Close the local log earlier | Ranks can fill any margin between two turns of the lane. |
| Keep it closed in any pool that may have visitors | Most pools may, and few do. All would pay. |

**A wrong guess.** The seed had passed before primaries gathered stretches, whose pieces use the receipt's fields, so we looked there first. The
excess is as old as the archives.

**Test.** `sim.pools_running_ahead`, unchanged. Any change moves a seed's schedule, so we also ran with a stricter audit, which is not kept: no
more visitors than places. Without the fix 24 of 601 seeds failed it, and with it none of 4,002.

**Cost.** A visitor's accumulate into mirrored memory of its own node takes the way through the agent. We have not timed that. By default a pool
has visitors only beyond 1,536 cells, or fewer on nodes that are short of memory.
