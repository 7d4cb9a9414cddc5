# Saves failed on machines that had looked for their folder too early

**How it showed.** In whole jobs on an imitated NFS; nothing ran on a real one. The program looked for a save as it started, and found no folder.
Every save then failed, for as long as the other machines remembered that: they said that theirs was another folder than the first rank's.

**Cause.** The first rank makes the folder. The others opened a file in it, and their clients answered from the cache that it was missing.
[The search for a save](saves_believe_a_missing_name.md) had been mended, but not the writing of one.

**Fix.** Each rank opens every folder on the way before it reads an attempt's identity, and so does the first before it begins one.

**Test.** `Saves.AreWrittenByAMachineThatHasMissedTheFolderBefore`.

**Cost.** Each rank opens each folder on the path once for a save. Not measured.

**Attack.** A reviewer who did not write it read the fix, and ran its test 12 times on two cores. Nothing broke.
