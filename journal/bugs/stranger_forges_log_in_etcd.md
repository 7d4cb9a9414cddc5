# Open: stranger forges log in etcd

**How it showed.** K42. With --etcd http://..., a stranger who knows no secret appends an event to the job's log, and the job ends with the
status that the stranger chose.

**Cause.** batches of events (store/etcd_log.cpp) have neither a signature nor a checksum.

**Fix.** None yet. The script says what is known.

**Test.** [`open.stranger_forges_log_in_etcd`](../../tests/open/stranger_forges_log_in_etcd.sh), which is expected to fail.
