# One thread's ARMCI_Wait held up all others

**How it showed.** An independent test of the clients paused an agent while one thread waited for a get from it. Another thread's fence to a healthy node took until it was back.

**Cause.** The table of requests was locked during a wait. It was also a queue of at most 4,096, so one stuck request at its head would have stopped every later transfer.

**Fix.** The table is a map of live requests (`armci/in_flight.cpp`). A waiter marks its request and drops the lock, and only those who need the same request wait for it.
Issuing never waits: when the table has doubled, requests that are complete are swept out.

**Test.** [`stories.armci_wait_holds_up_no_other_thread`](../../tests/stories/armci_wait_holds_up_no_other_thread.sh).

**Cost.** One allocation for each transfer that leaves a request. That was not measured.

**Attack.** In an independent test, four threads on each of four ranks put and got through copied handles and none, and completed each in one of six ways, with bursts
of 6,000 requests. All 262,000 rounds read the right values. Global Arrays' own tests passed in 134 runs of 134.
