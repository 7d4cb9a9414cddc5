# Restarted agents made the log leave a healthy etcd

**How it showed.** Two of five machines had their agents restarted, and a third was warned. Four members ran on, yet the log moved to
one launcher.

**Cause.** Launchers guessed from the view who had a member. A node that had joined twice, or was dead, counted as one without.

**Fix.** Each launcher announces whether it runs a member, and again when that changes. A roll call settles the rest.

**Test.** `launcher.Leaving.AMemberCountsThoughItsMachinesAgentHasDied`.

**Cost.** An announcement has a field more.

**Attack.** A reviewer who did not write it read the change and ran the case again, and found nothing.
