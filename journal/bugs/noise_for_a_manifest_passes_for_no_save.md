# Noise in place of a manifest of format 1 passed for no save

**How it showed.** With the manifest overwritten by bytes of 0xff, `FERRY_SAVED_OPTIONAL` found no save, so a program would begin from nothing. `d9f0e9b` gave an error.

**Cause.** A file called `manifest` was taken for a stranger's text if its first 32 bytes had no zero. That is true of 88% of random blocks.

**Fix.** It is text only if its first 4 KiB have no 0xff, and no control character but white space. Of random manifests of the least size, 48 bytes, 0.4% still pass.

**Test.** `Formats.WithNoiseForAManifestAreNeverTakenForNoSave`.

**Cost.** A user's file `save-N/manifest` with such bytes gives an error, unless there is a higher save.
