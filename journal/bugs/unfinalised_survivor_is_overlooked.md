# A machine said that no rank had survived, though the others' ranks had exited with 0

**How it showed.** With `--survive`, the only rank of one machine was killed. The others did their work, and exited with 0 without calling
`ferry_finalize`. Their launchers gave 0, but the first said "no rank survived" and gave 1. Each also listed the others' ranks as lost.

**Cause.** For ranks elsewhere a launcher went by the log, where every rank that does not finalise has failed. Its own it judges by how they exit.

**Fix.** A machine's own word that it has survivors counts, even if the log shows all its ranks as failed.

**Test.** `Folder.ARankThatDoesNotFinaliseIsASurvivorForEveryMachine` fails without the fix.

**Cost.** None. Which ranks of such a machine were lost is said only by its own launcher.

**Attack.** A reviewer who did not write it read the fix and ran the launcher's tests, but tried no further case. It found nothing.
