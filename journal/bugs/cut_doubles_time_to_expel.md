# Open: a short cut doubles the time to expel a dead machine

**How it shows.** One machine of three loses power. After 11 s of a `FERRY_EXPEL` of 15 s, the network is down for 3 s. The machine is expelled after 30 s. If the cut comes with the loss of power, it takes 15 s from the end of the cut.

**Cause.** A node that has heard nobody expels nobody for another `FERRY_EXPEL` (`Hearing::poll`). It forgets how long the other had been silent before.

**What might mend it.** To count each node's silence without just the deaf time. That was not tried, since an expulsion is final, and this costs only time.

**Test.** [`open.cut_doubles_time_to_expel`](../../tests/open/cut_doubles_time_to_expel.sh), which is expected to fail.
