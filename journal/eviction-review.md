# Eviction, read and attacked by somebody who did not write it

[Eviction](eviction.md) is a failover whose loser is alive, busy and in touch. Older failovers seldom met such a node. **No loss, wrong answer, `UNPROTECTED` or wrong expulsion was found.**

## What is promised, and why it should hold

| Promise | The attack | Why it holds |
|---|---|---|
| A get shows every fenced write, on either path | The evicted node's ranks read through shared memory, and it does not know yet | The mirror waits out its last grant, as for a silent node. |
| The same | One shard's lease is withheld, and another's granted | A lease is of two nodes, and covers all their shards. Those that stay have their gets vouched for by the mirror meanwhile. The next grant counts only once the lanes have seen the takeover. |
| The same, with a frozen clock, a witness, a rank's own socket or a sealed copy | The loser answers for the old epoch | None of these asks why the epoch ended. No shard is evicted during a move. |
| An accumulate counts once | The loser has applied writes that its mirror lacks | They were never confirmed, and their origins send them again. |
| One crash loses nothing that was fenced | The takeover names a host over its bound, or one that declines | The shard serves nothing without a new mirror, and the evicted copy stays on record. If no host is left, that copy is dormant and writes wait. |
| A zone may be lost | The host is in the primary's zone | It must be as far from that as the evicted node was. |
| A crash finds room for its repairs | Hosts fill up | With room for 5 to 11 copies a node and a share of 4, eviction began at 7. A crash after it left nothing unprotected. |
| A slow node is no failure | It is expelled | An eviction is no silence. Round trips of up to 1.6 leases, for 60 leases each, failed no node. |
| Healthy memory carries on without the event log | The takeover cannot land, so the lease stays withheld | Writes need none, and the mirror vouches for gets. |
| A drain ends | The drained node's partner is slow | **It did not.** See below. |

One promise is smaller than it was. Shedding used to stop a shard for a few round trips. An eviction stops a small one for a repair, and until the event log is back if that fails meanwhile.

## What was found

- **A drain never ended** if its node led a large shard that shunned its mirror, and no host was left. [Mended](bugs/drain_waits_for_shunned_mirror.md).
- **A pause can cost its whole length** if it strikes the quick holder just after an eviction that found no host. The evicted copy is then dormant, and may not take over until it has rejoined across the slow link.
  Full nodes have long had that wait, but now a slow link alone leads there. Nothing is lost. It is open, as `open.eviction_without_host`. A host that set its room aside first would avoid it.
  So might naming the slow node as the new mirror, since its old copy could then take over meanwhile. But that stops the shard for a whole copy across the slow link, whenever the hosts are at their bound. Neither was built.
- **A job of two nodes can hang for good,** without any eviction, if a lane of one sticks for good and their link is slow for a while. `SIM_SLOW_LINKS` seeds 13679 and 14257 showed it, of about 20,000.
  Strain during a silence excuses all of it (`Expulsions::must_give_way`), and both seeds pass without that line. The stuck node has a dormant copy, so it does not expel itself, and its questions in the log pass for signs of life.
  [Mended](bugs/strain_excuses_stuck_lane.md).
- **Evictions met only one kind of the simulator's faults.** `SIM_SLOW_LINKS` was part of `Nemesis`, so lost machines and zones, frozen clocks, faults in repairs and the stories of one crash had none.
  Those are the campaigns that demand that nothing is lost and no bystander expelled. All have them now.
- **No seed caught a takeover under a live lease.** Probably the loser hears the news before the repair ends, so its ranks have no time to read old bytes. The audit now looks at the loser's lease at each eviction, and 48 of the first 100 seeds catch the plant.
- **A request without cause seldom reaches the dormant copy,** since its node says at once that it keeps up. So we changed the code by hand for one run: two takeovers in three found their host over its bound, none found another, and the node stayed slow.
  4,300 seeds of five campaigns passed, with 14,719 evictions.

## The runs

The history check ran on the rig with 2 to 3 ms of delay, on four cores of a host with a load near 100. None of this has run on real machines.
In the aimed jobs one link was cut to a seventh of the usual traffic before each fault. The fault struck as soon as a shard had left, and was drawn towards the slow machine.

| Jobs | Faults, with the slow links | Calls | Violations |
|---|--:|--:|--:|
| Two of `scripts/check uneven` | 17 | 1,023,458 | 0 |
| Three with `FERRY_TRUST_CLOCK=on`: agents stopped under running ranks, cuts, open accesses, the loss of etcd, crashes | 43 | 824,062 | 0 |
| Two with watched pools, and deaths after parking | 24 | 345,861 | 0 |
| Drains, a warned machine and a lost one, with 16 MiB a rank | 14 | 215,155 | 0 |
| Machines of two nodes | 10 | 296,732 | 0 |
| Nodes that are 60% full, where no shard left | 10 | 214,265 | 0 |

Two more broke the rule `progress`, and no other: one with drains and a lost machine, and one with newcomers that lost a zone. Both had to finish two rounds within about a minute while a link still had 15 or 8 Mbit/s.
The silent machines were expelled, no shard was at risk, and calls on the slow machine went on ending, after seconds each. We take that for slowness, but did not run them longer. So zones and newcomers have passed beside evictions only in the simulator.

Three others failed, and say nothing of eviction. In one the agent's file was replaced meanwhile, so its launcher would not restart it. Two, of 12 and 14 ranks, shared the cores with a third job and the simulator.
Their calls timed out, and they were given up before any fault or eviction. The later jobs were smaller, and ran one at a time.

## The tests that the change replaced

| Test | Verdict |
|---|---|
| `sim.moves_that_compete` | It had no successor. [Now a story](bugs/moves_are_withdrawn_for_ever.md). |
| `AWriteThatIsStuckCountsBeforeItEnds` | Its mechanism stayed, and all 42 stories passed without that. Restored. |
| A slow node whose own ranks are idle, and one for which all writes wait | Dropped, though both still hold. Restored. |
| `OneThatTakesMemoryStaysMeanwhile` | Weaker: the node now takes memory four times in a lease, and the old story, with once, fails. That node is late for most of each lease while it allocates nothing, so the eviction is by the rule. |
| `NothingMovesWhenAllAreEquallyNoisy` | Dropped, and it fails: four leases at six times the usual wait sometimes cost a shard. The manual says four to eight. |
| `Cluster::run_until` | Sound. It used to stop looking a sixteenth of a lease before its limit. The story that needed that ends at 425 to 443 ms over its 20 runs, and at `fb17c317` at 425 to 439, so it has always been at the edge. |
| `should_shed` in the check | Stricter. |
| `faults.shedding.lossy` | As at `fb17c317` again. |
| `faults.shedding.half_as_fast` | It demanded that no node is called slow. Now that one may be, since it loses copies where it used to deal them. No other may, and no copy may move twice. |

## A second reading of the tests

Somebody else then read every change to an older test, and found nine that were weaker than at `fb17c317`. A third person restored them.

| Test | What was lacking | Now, and what that found |
|---|---|---|
| `NothingMovesWhenAllAreEquallyNoisy` | It had been dropped because it failed | Back, and no node may even be called slow. It took [another weight for short waits](bugs/mild_spells_move_shards.md) |
| `OneThatTakesMemoryStaysMeanwhile` | Its node allocated four times in a lease | Once, as before, at the old delay and at four times that. An allocation excused only its own quarter of a lease, though its waits are reported for longer. It now excuses a lease |
| Five stories of lost packets | They were gone | Back, and one more. Two failed: [a lossy link got its copies back](bugs/lossy_link_returns_too_soon.md). Losses are now counted for each connection, so the story of another node's overflow loses only packets for that node |
| `Cluster::run_until` | It looked once more at its limit | As before. The story that needed the look lost most of a lease to [a grant for a node that had given up](bugs/strain_excuses_stuck_lane.md) |
| `faults.shedding.half_as_fast` | It accepted both that the link is called slow and that it is not | As before: it must not be. [That took a rule](bugs/mild_spells_move_shards.md) |
| The history check's `should_shed` | An eviction of an earlier fault satisfied it | It strikes a node that is not slow yet, whose count starts from nothing |
| The bound of P122 | A host may take half its share more, where it said a quarter | **Still a half.** The quarter was of dealt mirrors alone. A third of the nodes could shed everything besides, which is half as much again for the others. With a quarter, three hosts cannot empty a fourth machine. The history check has never judged either bound |
| The simulator's pool checker | It excused a loss by any rank's ledger | Only by the shard in which the lanes have this pool's counter. While the pool begins, any that it could choose counts. Nothing was found |
| `model/parking.pml` | A task had two parts, and no repeat wrote anything | `running_ahead.pml` has the three tasks of three parts, in 0.4 million states, and `long_tasks.pml` parks two such, in 11 million. Three such with parking were not tried. A repeat may send its parts elsewhere, and the model fails without the bit that marks it. So it does without each of the four safeguards of `ahead.pml` |
| The fuzzers | They defined no shard for sums or for a ledger | The victim leads and mirrors both kinds, and events name them. Seven targets found nothing in 40 s each |
