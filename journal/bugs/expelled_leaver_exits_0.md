# Open: a warned machine that is expelled exits with 0

**How it showed.** In the check, `long --seed 7202`. A warned machine was paused while it was leaving, and expelled. The job went on and lost
nothing, but that machine's launcher stayed to the end, and exited with 0 instead of 143.

**Cause.** Known in part. It takes a launcher that runs a member of etcd, and is itself paused. Such a one never ends in
`Supervisor::leave_if_unneeded`, and `Outcome::conclude` gives the signal's status only if no rank survives anywhere.

**Fix.** None has been tried yet.

**Test.** [`open.expelled_leaver_exits_0`](../../tests/open/expelled_leaver_exits_0.sh), which is expected to fail.
