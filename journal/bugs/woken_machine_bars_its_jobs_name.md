# A woken machine barred its job's name

**Found by** an independent test of the launcher.

**How it showed.** A machine slept through its expulsion and the job's end, and the others were switched off. It then put its badge back for ever, so no job of that name could begin.

**Cause.** A folder shows no difference between a run that has ended and one that it has lost.

**Fix.** Whoever removes the badge of a silent launcher leaves its name in a note (`launcher/dismissals.h`). A launcher that finds its name and no run leaves its badge off, and exits. One that finds the run takes its name out.
Putting no badge back while the run is missing lost: a job that waits after a restore would lose its name, and a second job is worse than none.
A file for each launcher lost, since a fleet of spot machines would add files without end.

**Cost.** One file of at most 255 bytes stays for each number whose machine fell silent and never woke.

**What remains.** A note has the last 15 names of its number. A launcher whose port refused calls counts as dead, and gets none. Such a launcher waits until its operator ends it.
[`open.refusing_sleeper_keeps_jobs_name`](../../tests/open/refusing_sleeper_keeps_jobs_name.sh) shows that. To give it a note is one condition in `Usher::sweep`, but a launcher that was killed refuses calls too, so each such death would leave a file for good.

**Test.** `stories.woken_machine_bars_its_jobs_name`.

**Attack.** An independent test deleted the job's files but not the notes, and woke the expelled machine while the others were paused. It exited, though on the news of its expulsion, so the note was not put to the test.
Three new machines began no second job. But they never joined either: [a job with its own etcd did not put its files back](empty_folder_bars_arrivals_to_own_etcd.md) until it wanted to move its log.
