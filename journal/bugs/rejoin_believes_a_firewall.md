# A rejoin took a firewall's reset for the end of an agent

**How it showed.** A firewall answered new calls to one agent with resets, while that agent was well. A `--rejoin` for its machine, run by mistake or twice, reported its end. Its ranks
failed at once. That report lifts no lease, but unlike an expulsion it takes a last copy too, so fenced writes could be lost.

**Cause.** A refused call passed for proof. [The last fix there](rejoin_takes_silent_agent_for_dead.md) had left that, since the only other way that it saw would have made two holders
that lose power and come back always need `ferry drain --gone`.

**Fix.** Those holders come back at their own addresses, and there the rejoining launcher need not ask the network. It reports the end only if it can also listen at that agent's address
and port itself. After any other refusal it calls again, until the agent answers or is expelled.

**What was weighed.** To believe a refusal from another machine too, by an event that is void for a last copy. That keeps one case quick, but needs a new rule in the view, and a
firewall could still fail healthy ranks.

**Test.** `lifetimes.power_cuts.rejoin_behind_resets`.

**Cost.** If a launcher is killed on a machine that stays up, and its replacement has another address, that joins after `FERRY_EXPEL`, as after a loss of power.
