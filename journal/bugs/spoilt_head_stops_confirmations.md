# A spoilt head in etcd stopped all confirmations

**How it showed.** A stranger deleted the key `head` of a job's log, and nothing else. The launchers [put it back](stranger_deletes_log_in_etcd.md), but
then confirmed nothing until the next event. By reading, they asked etcd without a pause meanwhile, and overwriting that key did the same.

**Cause.** A head that did not name the last batch passed for a sign that etcd had gone back. The comparison found nothing amiss, and left the head as it was.

**Fix.** A head that the last comparison has seen beside the whole log is believed, as long as no batch is later (`EtcdHistory::Tip::may_lead_to`).

**Test.** `EtcdLog.StillConfirmsIfAStrangerDeletesOrOverwritesItsHead`.

**Cost.** None.

**Attack.** A reviewer who did not write it looked, by reading, for a way in which an etcd that has gone back could show the believed head, and found none that
hides a batch which the machine has seen. The test passed on two cores and under both sanitizers.
