# A long cut of the last holders lost their memory

**How it showed.** Both holders of a fenced word were cut off from the rest of the job and from its log for more than ten times
`FERRY_EXPEL`. Nothing crashed. They were expelled, and the word was lost. An outage of the whole network of that length ended the job.

**Cause.** No packet tells such machines from ones that have lost power, so three timers gave them up: in `Expulsions::judge`, in
their own launchers, and in a launcher that had no ranks left.

**Fix.** No silence ends a last holder. It goes only when it is known to be dead, in one of four ways. Its launcher reports that. A
new agent joins in its place. Its kernel closes an idle connection that each watcher keeps to it (`agent/exit_watch.h`); a firewall
can forge a reset, but not that. Or the operator says `ferry drain JOB NODE --gone`, as a launcher's warning suggests. A launcher waits
without limit for keepers that answer nothing.

**Test.** `lifetimes.last_holders.cut` and `Expelling.BothHoldersOutlastAnyCut` fail without the fix. `lifetimes.last_holders.killed`
and `.power`, and `Expelling.BothHoldersGoOnTheOperatorsWordOrWhenReplaced`, show that a real double crash still ends. The simulator's
random runs have an operator, who speaks only if a shard has no copy but on dead nodes. `check/` no longer excuses a long silence.

**Cost.** Availability. If both holders of some memory lose power, or the machines that keep the log do, [the job waits](last_holders_lose_power.md) until somebody
acts; it used to go on or end after five minutes. Transfers time out meanwhile, and collectives wait. The same holds if both are killed
with their launchers, and no node that watched them is left. Each agent has two more descriptors for each partner. Speed not measured.

**Attack.** A reviewer who did not write it ran long cuts and losses of power without a launcher, and `--gone` for dead and living
nodes. That showed [the same loss under MPI](long_cut_ends_unlaunched_agents.md), [a living node given up](gone_said_of_a_living_node.md)
and [waits without advice](endless_waits_gave_no_advice.md). It read that a stranger cannot give the order, and that the simulator's
operator names only dead nodes. The replaced tests are as strict as the old.
