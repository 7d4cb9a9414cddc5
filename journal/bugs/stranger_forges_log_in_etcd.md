# Stranger forges log in etcd

**How it showed.** K42. With --etcd http://..., a stranger who knows no secret appends an event to the job's log, and the job ends with the
status that the stranger chose.

**Cause.** batches of events (store/etcd_log.cpp) have neither a signature nor a checksum.

**Fix.** Each batch ends with a seal (store/etcd_seal.h): a signature, by a key from the job's secret, over its etcd key, its events, and a
digest of all the batches that its writer had read. An entry without a right seal is passed over, and so is a repeat of a batch. A reader
that meets a batch whose writer had read another log, or a key that was written twice before it could read it, takes nothing more and ends
the job. Machine 0 signs its decision too, with the machines' tickets, so an earlier run cannot be passed off as this one. The key that
launchers leave in etcd is now good only for looking; an order needs the secret. Whoever can write to etcd can still stall a job, or end it
with status 1 by [spoiling its keys](stranger_deletes_log_in_etcd.md): no signature can prevent that.

**Test.** `EtcdLog.TakesNoEventFromAStranger`, `IsNotReadInAnOrderThatAStrangerHasChosen` and `IsNotReadWithABatchLeftOut`;
`EtcdMeeting.ADecisionWithoutTheSecretIsNotObeyed`; `Status.AsksEveryMachineThroughEtcd`.

**Cost.** 72 bytes more in each batch, and a new format in etcd. `ferry drain --etcd` needs `--secret-file`. Speed was not measured.

**Attack.** A reviewer who did not write it wrote the batches of an earlier job with the same name and secret into a running job's log, and that job's
own under other keys, and spoilt the head. A crash and a rejoin then went as usual. Deleting the last batch, or moving one, while a launcher was
paused ended every machine with status 1. With all the keys of the earlier job put back, a machine that rejoined took that for the running one, and
waited for its nodes; the running job came to no harm. So a writer can still stop a job or a rejoin, but no forged event was believed.
