# A deleted manifest looked like no save, and another save's was believed

**How it showed.** With its manifest deleted, `load(missing_ok=True)` gave `None`, and the program began from nothing. With
another save's manifest in its place, opening gave that save's state.

**Cause.** The manifest was the only sign that a folder had held a save, and only the parts were checked against it.

**Fix.** The file `ferry-N.identity` exists only while the attempt has a state, and the manifest must repeat its number. If
no save is found and an identity stands alone, opening gives `FERRY_ERR_DISK`. Saves of earlier versions have no such file,
and so neither check.

**Test.** `Checkpoints.WhoseManifestIsDeletedOrExchangedAreDamaged`.

**Cost.** Opening a save reads one more small file. Not measured.

**Attack.** A reviewer who did not write it only read it, looking for a moment at which a sound folder seems to have lost its
manifest, and found none without a power cut.
