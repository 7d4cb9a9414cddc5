# Restarted launcher refuses job

**How it showed.** K35. Machine 1's launcher is killed while it waits for machine 2, and is started again. The whole job is then refused
with "two launchers were both given --machine 1", though only one is alive.

**Cause.** the dead launcher's answer stays in the meeting, and Meeting::gather counts it.

**Fix.** A launcher removes the earlier answers of its machine before it gives its own. One that is alive finds its answer gone and gives it
again, so two launchers with one number are still refused.

**Test.** `Folder.ALauncherThatIsKilledWhileItWaitsCanComeAgain`.

**Cost.** One more read in each round of waiting. If the last machine arrives in the 100 ms before the first of two such launchers has
answered again, the job starts with the second.

**Attack.** A reviewer who did not write it read it, and ran its test. If the last machine arrives before the killed launcher is back, the job begins
to start without it, and that machine then needs `--rejoin`, as before.
