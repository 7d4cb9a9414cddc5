# A job that grew into other zones kept its log in the first

**How it showed.** On the rig, a job began on three machines of one zone and got four more in two others. All memory soon had copies in two zones,
but `ferry status` kept saying, rightly, that the first zone would take the log with it.

**Cause.** The members moved the log only if they were themselves in several zones, of which one had a majority. Machines that come later are no spares, so nobody counted their zones.

**Fix.** The zones of all live nodes count. To move the log of every job in one zone would be simpler, but such a job gains nothing by the folder.

**Test.** `test_the_log_leaves_the_only_zone_of_a_job_that_grows_into_others` in `rig/tests/test_zones.py`.
