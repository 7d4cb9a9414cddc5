# ARMCI_Finalize outlasted FERRY_GIVE_UP

**Found by** an independent test of the clients. With the first node's agent hung, `ARMCI_Finalize` would wait for 24 minutes by default. On one node, so would a large `ARMCI_Malloc`.

**Cause.** A collective leaves four times `FERRY_EXPEL` for an expulsion, and `libarmci` puts that setting beyond `FERRY_GIVE_UP` because it wants none.
Its watching thread hid this, but that ends before `ferry_finalize`, and a job of one node has none.

**Fix.** Where `libarmci` has chosen `FERRY_EXPEL`, it tells the library to await no expulsion. A collective then gives up two timeouts after `FERRY_GIVE_UP`, or a timeout and 10 s if that is more, so that a watching thread still speaks first.

**Cost.** None is known. Such a wait still says nothing until it gives up.

**Test.** `tests/stories/armci_finalize_outlasts_give_up.sh`.

**Attack, by an independent test.** Read the change and reran its story; no find.
