# After a warning, `--label` dropped output in silence

**Found by** an independent test of b208ffd2.

**How it showed.** Two ranks caught SIGTERM, printed 2,000 lines and exited with 0. A slow reader got about 1,300, and the status was 0.

**Cause.** The launcher gave its reader only 3 s once any signal had ever come, and returned before the line that tells of a loss.

**Fix.** Only a signal that ends things at once leaves 3 s. After a warning the launcher waits as long as the reader takes something every 10 s.
If it gives up, it says so, and its status is not 0. To wait without limit after a warning was weighed: `timeout` would then never end a job whose reader is stuck,
though its ranks had died of the signal.

**Test.** `cli.WarnedRanksOutput.*`.

**Cost.** With a stuck reader, one SIGTERM ends the launcher after 10 s, and not 3. Lines that a full disk refuses are still only reported, and leave the status alone.
