# A machine that failed to rejoin ended the running job

**How it showed.** A machine came back with `--rejoin` while the log was slow. After `--start-timeout` it said that node 0 had not
joined, and that ended the healthy job on every machine.

**Cause.** It took a view that it had not read yet for a job that had not started, and appended an abort. It did the same if it
could not start its agent, or was interrupted.

**Fix.** A launcher with `--rejoin` never appends an abort, and ends only itself. Any launcher's abort for a missing node is void if
the job has started by the time that it lands. Time for which a launcher was suspended no longer counts against `--start-timeout`.

**Test.** `launcher.Folder.AMachineThatFailsToRejoinEndsOnlyItself`.

**Cost.** Ctrl-C on a machine that has rejoined no longer ends the job.

**Attack.** A reviewer who did not write it ran the case with one keeper, and had three machines lose power and rejoin in turn, with `--port`. No rejoining
ended the job.
