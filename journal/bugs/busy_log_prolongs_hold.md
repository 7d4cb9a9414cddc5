# A busy log kept a healthy machine waiting until it was expelled

**How it showed.** A reviewer of [an earlier fix](etcd_hold_is_shorter_than_retry.md) found it, and that fix had caused it. A machine was paused
for 5.3 s, with a healthy etcd of `--etcd`. The others then wrote an event every 0.4 s. It neither confirmed nor appended for 30 s, and was expelled.

**Cause.** Any batch renewed the hold after an absence (store/etcd_log.cpp). A reader could not tell news from a batch that was put back.

**Fix.** Whoever puts a batch back says so in the log's head, in the same revision. Only such a batch renews a hold. There are only so many, so
the limit of 30 s is gone.

**Test.** `EtcdLog.NewsDoesNotHoldBackAClientThatComesLate`.

**Cost.** The value of the head in etcd has a second form.

**Attack.** A tester who did not write it reran the script that showed the bug, and the machine stayed in the job. Five jobs under load had
their etcd come back with an old or an empty disk, and none forked or lost a word. The new test fails without the fix, and passed three
times on two cores.
