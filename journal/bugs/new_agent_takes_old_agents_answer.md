# A restarted agent took the answer to its predecessor's get

**Found by** the simulator, in one of 800,000 new seeds: `SIM_DOUBT_CLOCKS=1 ferry-sim --returns --seed 790481373`. `fbf075c8` fails it too. It was then shown on real processes.

**How it showed.** A primary held its answer to a get until its mirror acknowledged. Meanwhile the asker's agent was killed and restarted, and the newcomer got another word of that shard.
It was given the first word, 11 for 22, with `FERRY_OK`, in 4 runs of 4.

**Cause.** A reply goes to a node, and is matched by its tag. Each agent counted its tags from 1. Writes were already numbered above those of earlier agents.
[Distrust of the clock](stale_get_after_frozen_clock.md) makes primaries hold every answer for the mirror, so it made this likelier.

**Fix.** Gets, sealed fetches and questions to vouchers are numbered as writes are (`LaneContext::count_on`). The other tags go with an epoch, which a new agent never shares with an old one, or with the number of a rank's connection, which is never used twice.
To drop the held answers of a node that has failed would leave those that are already in a queue, or at a primary that has not heard yet.

**Test.** `stories.new_agent_takes_old_agents_answer`, and that seed. The story sets a long lease and drains the node, only to have time for its scene.

**Cost.** None.

**Attack.** An independent test held 16 gets of a word, or two of 64 KiB, then restarted the agent once or twice in a row, or replaced its machine. `fbf075c8` gave the newcomer only its predecessor's bytes in each of these four scenes, and the fix none. A reading of the other answers that can be held (confirmations, refetches, archives, vouchers, collectives, dials, ranks' own connections) found none that a successor could take for its own.

The check then ran on this fix: `arrivals` 550000 to 550011 and `long` 550100 to 550113, with 309 faults and 7.5 million calls. It found no wrong value or loss, and [blamed one lock](check_misses_unseen_change_of_hands.md).
