# Open: log never returns to etcd

**How it showed.** Of three machines, one is warned and leaves, so the log moves from etcd to one launcher. The machine then rejoins. Though
three machines with etcd are there again, and all memory has two copies, the crash of that one launcher's machine ends the job.

**Cause.** OwnStore::on_move drops etcd for good.

**Fix.** None yet. The script says what is known.

**Test.** [`open.log_never_returns_to_etcd`](../../tests/open/log_never_returns_to_etcd.sh), which is expected to fail.
