# A compressed save passed for none

**Found by** an independent test of restores as a lead, and shown by a test of fixes. `9c759a98` has it too.

**How it showed.** After `gzip -r` of a folder of saves, a job was told that there was no save, and began from nothing. Its saves left the compressed files alone, but had higher numbers.
Once the real save was unpacked, it was outranked, and the next save removed it.

**Cause.** What is left of a save was known only by exact names.

**Fix.** A manifest or an identity with a further ending counts as what is left of a save, which is an error. To look for a compressed `ferry-has-saved` would have missed the saves of the release, which have none.

**Test.** `stories.compressed_save_passes_for_none`.

**Cost.** A user's file with such a name can be taken for what is left of a save.

**Format 1** has no such names, only `manifest`, which a user's folder `save-N` may have too. So `manifest` with a further ending counts if it is no text, by the same test as the plain name. That covers gzip, xz and the like without a list of endings,
and leaves `manifest.json` alone. To count every `manifest.*` would have refused sound saves beside such a file. To count `rank-N.gz` would have missed a save whose parts are all empty.
`Formats.ThatAreCompressedAreNeverTakenForNoSave`, `saves.Python` and `saves.HalcyonResumes` test both formats. A user's `save-N/manifest.json.gz` above the newest save is now refused, with a message.

**Attack.** An independent test tried 14 folders. Sound saves still open beside `gzip -k` copies, checksum files, a compressed copy and a user's other files. A folder is newly refused if a higher `save-N` has only a name such as `ferry-N.saved.txt`, or is a compressed unfinished attempt, or if there is no save and such a name lies in the folder itself.

**A second attack,** on format 1. Saves under bzip2 and zstd were refused, from Python and the latter from Fortran too, and so was one with only its manifest compressed. Two passed for none, and are refused now:
`gzip -S -z`, whose ending has no dot, and a folder `save-1` that was replaced by `save-1.tar.gz`. `Formats.InAnArchiveOrWithAnOddEndingAreNeverTakenForNoSave` has both.
An archive of the whole path, in place of it, still passes for no save, like a path that was moved away.
