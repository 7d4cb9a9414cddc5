# An MPI job applied bytes that a relay had changed

**How it showed.** An independent test of the defaults put a relay between two machines of an MPI job. It changed a put and its checksums, and a get then gave `FERRY_OK` and bytes that nobody wrote.

**Cause.** `FERRY_ENCRYPT=auto` meant off without a launcher, and the checksums have no key.

**Fix.** Encryption is on unless it is turned off, and [the secret travels in sealed boxes](../secret-under-mpi.md). That page has the options that lost, and the cost.

**Test.** [`stories.mpi_job_guards_its_traffic`](../../tests/stories/mpi_job_guards_its_traffic.sh) and [`stories.mpi_job_hides_its_secret`](../../tests/stories/mpi_job_hides_its_secret.sh).
