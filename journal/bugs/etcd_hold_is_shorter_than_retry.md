# A healthy machine noticed too late that etcd had come back old

**How it showed.** A tester of the operator's tools found it. A machine was frozen and expelled. The three members of `--etcd` then lost
power, and two came back with old disks. The frozen machine woke, took the old log for the truth, and read a value that had been
overwritten. The healthy machine then found the fork, and ended the job.

**Cause.** A machine that has been away gives the others 1.5 s to put the log back. But they try the members in turn, and in a long
outage wait 12 s for each that is silent (store/etcd_client.cpp). And putting back a long log can itself take longer than that.

**Fix.** While a request that follows a failure waits, the client asks every member for one key, every 0.4 s. It turns to the first that
answers, and the request then has its full time, so a slow etcd is still waited for. A hold goes on while batches are being put back.

**Test.** `AnEtcdWithAnOldDisk.IsFoundInTimeThoughAnotherMemberHangs`. No test puts back a log that is long enough to need the longer hold.

**Cost.** While the etcd of `--etcd` hangs, each launcher calls each member 2.5 times a second.

**Attack.** A tester who did not write it reran the script, also with outages of 8 to 40 s, and with the machine waking as etcd started. The
log was put back in time. After an outage, a failover took about as long as before the fix, also if every request to etcd took 0.6 s. But
ordinary news renewed the hold too. With `FERRY_EXPEL=7s`, a machine that had been paused for 5.3 s held back for as long as other ranks kept
dying, and was expelled; the fix had caused that, and it [has been mended](busy_log_prolongs_hold.md).
The test fails without the calls to all members, and holds on two cores.
