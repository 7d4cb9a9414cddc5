# A save was confirmed with its parts in different folders

**How it showed.** The path was local to each machine. The first save failed, but left `save-1` behind. With the machines in
the other order the next gave `FERRY_OK`, and nothing could restore it. A save of state alone gave `FERRY_OK` at once.

**Cause.** A rank trusted any folder that had the attempt's number, and one without parts did not look at all.

**Fix.** The first rank writes the attempt's random identity to `ferry-N.identity`. Every rank must read the same number
there before it writes, whether it has parts or not.

**Test.** `Saves.AreRefusedUnlessAllRanksShareTheFolder`.

**Cost.** The format has one more file; saves without it are still read. A save has one more sync, and each rank reads 8
bytes. Not measured.

**Attack.** A reviewer who did not write it ran the reproducer, and read what happens when the first rank dies or the folders
are copies. Nothing came of it. No network file system was tried.
