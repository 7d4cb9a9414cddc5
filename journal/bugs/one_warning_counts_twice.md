# One warning counted as two

**How it showed.** A batch system and a wrapper each sent SIGTERM, within 2 ms. On a machine with many processes the ranks were killed
before they could save.

**Cause.** Passing the warning on took longer than the 50 ms within which a second signal counts as the same.

**Fix.** A copy that has come meanwhile is dropped, and the 50 ms begin only once the warning has been passed on.

**Test.** `launcher.AWarning.CountsOnceThoughItsCopyHadToWait`.

**Cost.** None.

**Attack.** A reviewer who did not write it only read the change, and found no fault.
