# Open: an outage of the log and a crash stop the fences of healthy memory

**Found by** an independent test of [the right to confirm](given_up_holders_confirm_lost_writes.md), which brought it.

**How it showed.** etcd is down, and machine 2 loses power. After `FERRY_EXPEL`, fences time out for a word on machines 0 and 1.

**Why it cannot be mended alone.** Take a second run, in which 0 and 1 are cut off from etcd and from machine 2, where the operator gives them up with `ferry drain --gone`. Machines 0 and 1 receive the same packets in both runs.
A refusal from etcd's port makes no difference, since a proxy or a firewall gives one too. So a fence that gives `FERRY_OK` in the first run also does in the second, where its write is lost.

One of three things must go: that fence, the safety of a mistaken order, or the order itself. To accept the order only from a majority would let the larger side confirm on, but a job that has really lost most of its machines could then never go on.
We keep the wait, which loses nothing.

**Test.** `open.outage_and_crash_stop_healthy_fences`.

**A second reader** finds the two runs sound. They show a trade-off, and not that no fix exists: the fence could succeed if a mistaken `--gone` were the operator's risk.
