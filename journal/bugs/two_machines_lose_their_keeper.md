# Open: two machines lose their keeper

**How it showed.** K3's rest. A job of two machines runs with --survive, and machine 0 crashes. Machine 1 has a copy of every byte, but
ends, and all fenced data is lost.

**Cause.** machine 0 alone keeps the log. Machine 1 cannot tell its crash from a cut, after which both would go on.

**Fix.** None yet. The script says what is known.

**Test.** [`open.two_machines_lose_their_keeper`](../../tests/open/two_machines_lose_their_keeper.sh), which is expected to fail.
