# Machines from before and after a move of the log ignored each other

**Found by** an independent test of the launcher.

**How it showed.** A job's log had moved from its own etcd to the folder, and two machines had come since. After a pause, the launchers waited for each other's answers for good.

**Cause.** The key of the canvass included the run's prefix in etcd, which only launchers that had opened etcd knew. Each kind dropped the other's notes.
By reading, this also weakened the guard against a restored folder: the larger kind took the other for silent, and could trust the folder without it. That was not played.

**Fix.** The prefix counts only with `--etcd`, where one secret serves many runs. A job's own secret is new for each run. Nothing else was derived from the prefix.

**Test.** `stories.machines_from_before_and_after_move_ignore_each_other`.
