# Nodes that answer pings and move no data

A rule that dropped one agent's packets of over 1,500 bytes made `ferry_accumulate_end` hang for good: pings were the only
sign of life, and they are small. A stuck lane, an agent without descriptors, and a link that damages every large message
all look the same from outside.

## Options

Only the last was built. The others were argued away.

- **Large pings.** They cost traffic in every idle job, slow down leases on the full links of [busy-links](busy-links.md),
  and say nothing about lanes.
- **A time limit on requests.** A request may rightly wait for a stripe, a mirror or a lease, and so for some third node.
  The limit would blame whoever is next in the chain.
- **Accusations in the event log, and a vote.** That is a second way to move shards and expel nodes, with its own rules
  for the last two nodes, for only copies and for a store that is down.
- **Turn a half-failure into silence,** and let the existing rules judge it.

## The choice

A lane whose request is a lease old sends a probe of 64 KiB, or as large as that request. The peer's lane echoes it at
once, so an echo clears the path whatever the request is waiting for. On a slow link the probe queues behind earlier
requests. Their answers count as movement, and so do bytes on the connection until it is first reset. Nothing else does:
after each reset a few small messages get through a black hole, for ever. (That [was too strict](bugs/full_link_expels_healthy_nodes.md).)

A path that stands still for 7 leases is cut by the conductors, which then ignore each other's pings until an echo comes.
With the lease before the probe that is 16 s by default. The longest stall that we have seen on a full link was 13.7 s, and
that was a rank's, which may add up the stalls of several connections. Time counts only while pings are answered over the
conductors' connection, so a node that only datagrams reach is still given `FERRY_EXPEL`.

**Blame.** After one lease of standing still, both ends hold trials with all their partners. So the sick node loses all its
paths, and the healthy one a single path. A node that hears fewer than half of its partners already accused nobody; now it
also holds back while most of them are stalling.

A stuck lane and a lack of descriptors need no peer to be noticed. The conductor wakes each lane every two leases, and an
agent that has had either fault for 7 leases stops answering pings. That wake-up is all that an idle job pays.

Large collective messages travel on the conductors' connections, where a probe would hold up pings. So the lanes try the
path for them with a probe of the same size, once in a lease.

## Wrong guesses

- *Whole messages are a fine enough measure of movement.* Three nodes shared 8 Mbit/s, with a lease of 300 ms, so one piece
  took about a lease. That set off examinations on every lane, whose probes took the link from the piece, and within 6 s a
  healthy path was cut. Now bytes count too, and an examination uses one lane.
- *A node can examine itself with its own connections.* The rule that showed the bug names a port, and so spares the
  connections that the sick node dials. It passed all its trials, and its shards stayed. Now its partners try it in return,
  and pings say how each end's trials stand.
- *A node that recovers is innocent at once.* Its paths open one by one, as jammed connections time out. In the simulator
  it heard most partners again, and expelled the last one. It now expels nobody for 4 leases after a path has opened.
- *A sick node should never expel.* Of the last two nodes, one had a stuck lane and the only copy of some memory, and then
  they were cut apart. Holding back would have let the other expel it, and lose that memory. An older scenario caught that.

## Limits

- A fault that nothing meets goes unnoticed until something does.
- Probes match the size of what they stand for, but not its bytes. A link that damages only certain contents, every time,
  is not noticed: `ferry status` names it, operations time out, and a collective waits.
- A fault that begins just after an examination takes up to 4 leases longer to move the shards.
- The loaded clusters of [busy-links](busy-links.md) were not run again with this.
