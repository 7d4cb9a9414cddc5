# `ferry drain --gone` expelled a node that answered

**How it showed.** In the simulator one holder lost power, and the operator named the other. It was expelled at once, with the last copy.

**Cause.** Only the command checked that the node had gone, and it sees no other machine under MPI, or behind a paused launcher. The
agent took the order unseen.

**Fix.** The agent watches the node that is named, and expels it only once it is silent. The order is void if it answers first.

**Test.** `Expelling.TheOperatorsWordIsVoidForANodeThatAnswers`.

**Cost.** The order may take a lease longer.

**Attack.** A reviewer who did not write it read it only. An order lapses when the node answers or has been replaced, so it cannot strike a later
agent.
