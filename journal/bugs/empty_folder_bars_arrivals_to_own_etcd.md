# An emptied folder barred arrivals to a job with its own etcd

**Found by** an independent test of [the notes for woken machines](woken_machine_bars_its_jobs_name.md).

**How it showed.** The folder of a healthy job came back empty. New machines found its badges, and waited for good for the meeting's decision.

**Cause.** Only launchers that used the folder for the log, or were about to, put the run's files back.

**Fix.** The launchers of etcd's members look for the decision once a second, and put it back (`OwnStore::tend_folder`). The end of a job removes it too.
So they do that only once etcd has answered a question that was asked after it was missed, and the log shows no end.

**Test.** `stories.empty_folder_bars_arrivals_to_own_etcd`.

**Cost.** Three or five launchers each read one small file a second.

**Attack, by an independent test.** Seven jobs, five with the folder emptied within 3 s of their end or abort, left no files. But a superseded job that still runs puts its run back without the mark, and the newer job's rejoiner goes to it (3 of 3).
That has [been mended](put_back_run_misleads_rejoiner.md).
