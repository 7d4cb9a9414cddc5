# Open: forged resets end launchers

**How it showed.** A firewall answers everything between the keeper of the log and both holders of a fenced word with TCP resets, for over
twice FERRY_EXPEL (a minute by default). Nothing crashes. The holders' launchers exit, and the word is lost. Dropped packets are waited out
five times as long.

**Cause.** OwnStore::fate_of_keepers takes a reset from a keeper's port for proof that its process has ended.

**Fix.** None yet. The script says what is known.

**Test.** [`open.forged_resets_end_launchers`](../../tests/open/forged_resets_end_launchers.sh), which is expected to fail.
