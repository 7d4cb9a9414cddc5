# A store that comes back empty starts a second job

**Found by** an independent test of the operator's side.

**How it showed.** Machines that waited for an etcd began their own job when it came back empty. After a folder had been emptied, any later machines did.

**Cause.** One look without a decision meant that there was no job, whatever the beacons said, and machine 0 never looked again. In a folder, launchers put their badges back through a descriptor of the folder that had gone.

**Fix.** A launcher that answers outranks a missing decision. Machine 0 looks until it decides, and only after 3 s in which the store has answered and shown no job. Time in which it did not answer does not count. Badges follow the folder's path. [The design](../who-belongs.md) has the options that lost.

**Test.** `stories.empty_etcd_makes_no_second_job` and `stories.empty_folder_makes_no_second_job`.

**Cost.** Up to 3 s at the start of a job that may grow.
