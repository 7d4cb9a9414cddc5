# A proxy's error crashed every launcher

**How it showed.** While the etcd of `--etcd` was away for four seconds, a stand-in for a proxy answered on its port with status 503 and
`{"code":"ServiceUnavailable"}`. The launcher aborted, and took its nodes with it. Every machine gets the same answer, so all copies would go at once.

**Cause.** Any JSON object was read as if etcd had written it, and a field of another type threw an exception that the log's thread did not expect.
The status was not looked at, so an error with an empty object passed for an etcd that had lost the log.

**Fix.** Only status 200 is a success. An error's fields may be of any type, and a watch ends at a line whose result is no object.
The job waits, as in any outage of etcd.

**Test.** `store.EtcdBehindAProxy.IsUnavailableWhateverTheErrorLooksLike`.

**Cost.** None. Whoever forges a success on the path to an etcd without TLS can [still end the job](stranger_deletes_log_in_etcd.md).

**Attack.** A reviewer who did not write it read it, and ran its test under AddressSanitizer. A refusal of the password ends only a job that has not started.
A second gave a running job 17 kinds of odd reply. Errors held, but for an odd line in a watch. That and [odd successes](odd_success_crashes_launchers.md) have been mended.
