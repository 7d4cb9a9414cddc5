# What was left of a save passed for none

**How it showed.** An independent test of the saves removed both small files of a save, or renamed its folder, or removed the `manifest` of one in the
first format. The program was told that there was no save, and began from nothing.

**Cause.** Only an identity file under the folder's own number counted as a trace of a save.

**Fix.** Parts, identities and manifests under any number count, unless a higher attempt is saved. So an older save does not stand in for a damaged
one either. That is sound only if ferry never leaves such files without a proof. So it syncs the folder before it removes the proof, and a rank that
wakes in a discarded attempt removes the file that it has just made.

Two cases stay quiet. A copy of the current save or an earlier one under a higher name is no loss. And parts above a finished save of the first format
are what that version left after a crash, so the finished one must open.

**Test.** `stories.partly_copied_save_passes_for_none`, which fails on `9c759a98`. `Formats.WithOnlyTheirPartsAreNeverTakenForNoSave` has both
formats, and `Formats.DoNotStandInForALaterSaveThatWasRenamed` the rest.

**Cost.** A first save of the first format that crashed is now an error, until its folder is moved away. Removing an old save takes two more syncs.
