# Open: restarted launcher refuses job

**How it showed.** K35. Machine 1's launcher is killed while it waits for machine 2, and is started again. The whole job is then refused
with "two launchers were both given --machine 1", though only one is alive.

**Cause.** the dead launcher's answer stays in the meeting, and Meeting::gather counts it.

**Fix.** None yet. The script says what is known.

**Test.** [`open.restarted_launcher_refuses_job`](../../tests/open/restarted_launcher_refuses_job.sh), which is expected to fail.
