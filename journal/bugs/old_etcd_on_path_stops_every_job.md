# Open: with etcd 3.3 on the path, no job with `--survive` starts on three machines

**Found by** an independent test of the operator's tools at `b208ffd2`, with conda-forge's etcd 3.3.

**How it shows.** Every launcher waits for `--start-timeout`, and then advises to change a setting of an etcd that ferry itself has started. Without any etcd the job runs. Nothing is lost.

**Cause.** `can_run_member` takes any program of that name. 3.3 serves its gateway elsewhere, and has no learners.

**Fix.** None has been tried. To ask for the version starts a second process called `etcd`, which tests that look for the member by name could take for it.

**Test.** `open.old_etcd_on_path_stops_every_job`, in which a script stands for that version.
