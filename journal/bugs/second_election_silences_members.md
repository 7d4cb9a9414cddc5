# A second election made healthy members of etcd seem silent

**How it showed.** By reading, and then with members that a test plays. One member answered a roll call, and then etcd lost its leader again. The
others counted as silent, and such members [may be removed](election_costs_a_member_its_vote.md).

**Cause.** `RollCall` called them again for a second, and took for granted that etcd had a leader meanwhile.

**Fix.** It calls the member that has answered between any two tries. If that one fails, the roll call is void, and another follows.

**Test.** `StandIn.ASecondElectionVoidsTheRollCall`.

**Cost.** One more try for each member that is really silent.

**Attack.** A reviewer who did not write it only read the change. A dead member still counts as silent while the witness answers, and a void roll call
removes nobody.
