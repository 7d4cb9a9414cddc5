# A rank that had given up a wait held the job for good

**Found by** an independent test of histories.

**How it showed.** A rank gave up a barrier while two nodes were paused, and its process stayed. Once they were back, the next barrier waited for it without limit.

**Cause.** Its agent heard of that only when the process detached.

**Fix.** The rank tells its agent, which then treats it like a stopped one: it is killed once it has held up a collective for `FERRY_GIVE_UP`. Whoever waits there is in the job, and can reach the data.

**What lost.** To report the failure at once. If all ranks give up, that ends the job before any has [read its data](given_up_wait_loses_fenced_data.md).
So until it goes, its mutexes stay held, and a wait for its signal gives no `FERRY_ERR_DEAD_RANK`.

**Test.** `stories.rank_that_gave_up_holds_job`.

**Cost.** The others lose one more `FERRY_GIVE_UP`, and the process cannot go on with work of its own.

**Attack, by an independent test.** Read the change and reran its story; no find.

**What is left** is shown by `open.rank_that_gave_up_keeps_mutex`.
