# A half-failed machine was slow to fail

**How it showed.** In the check, `known --only 5`, in most runs. A machine of four nodes lost its large packets, and calls took 9 to 12 s with a
timeout of 6 s. Once, a node's mirrored memory could not be read for 16.5 s, where 13 leases of 1 s are promised. Nothing was lost.

**Cause.** Traces of the agents showed two.

1. A trial's probe goes first on each new connection, but was sent only once in a round. The two connections to a node often time out together, and
   the second reset then left a connection without a probe. An old, small request got through there. That began the timeout of every call behind it
   again, and the path's stall too.
2. A stall counts only while pings pass on the conductor's connection. A large message of a collective jammed that connection, and was sent again as
   soon as there was a new one, so half of the time or more went uncounted. If the path had passed a trial in the lease before, it got none for that
   message. With allreduces of 16 KiB, 2 of 4 such faults took over 13 s. The record of the 16.5 s is gone. [A third cause](new_partner_clears_sick_node.md) fits it as well.

**Fix.** A round has up to four probes (`PathProber::on_reset`). A large message is always followed by a trial, a lease later at most, and no Arrive
or Outcome is repeated while that stands still (`PathMonitor::jammed`). Four runs with those allreduces then took 8.4 to 10.0 s.

**Test.** The simulator's `Half.NoSmallRequestSlipsPastTheProbeWhenResetsComeTogether` and `WholeMachines.AndLosesItsShardsInTimeDuringALargeCollective`.

**Cost.** A collective whose message was lost waits for a lane's probe to pass. Speed was not measured.

**Attack.** A reviewer who did not write it ran real machines that lost or damaged large packets one way, and found only
[a fault of another fix](slow_link_hides_damage.md). The change to collectives was only read: a trial that stands still ends in an echo, which lets
the repeats go on, or in an expulsion.
