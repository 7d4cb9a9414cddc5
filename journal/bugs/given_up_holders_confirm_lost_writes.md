# Holders that had been given up confirmed writes

**Found by** the independent check, with [an operator who is wrong](given_up_holders_go_on.md).

**How it showed.** Both holders of a word were cut off together, and given up with `ferry drain --gone`. A fence there then gave `FERRY_OK` for a put that nobody kept.

**Cause.** Two holders that hear each other needed nobody else, for any length of time, and the order waited for nothing.

**Fix.** A fence needs a right to confirm, which the conductor renews. It lasts for nine tenths of `FERRY_EXPEL` after the node last had a confirmation from the log, or answers from all the nodes that it watches.
So an outage of the store alone stops nothing, however long it is. A node that has lacked the store for half that time also watches seven nodes around the ring, in case all its partners are cut off with it.

The order no longer expels a last holder at once. That node is first asked for in the log, as it was before the advice to give it up, and goes `FERRY_EXPEL` after a question that it has not answered. It cannot have had a confirmation since, so its right has run out.
A node whose fellow holders answer, or are known to be dead, goes at once as before.

The earlier page argued that no protocol can do this. That holds only if the two must also go on while the store and other nodes are both silent for longer than `FERRY_EXPEL`. We gave that up.

| Not done | Why |
|---|---|
| Confirm only under a lease from the log | Each long outage of the store would stop all fences |
| Count the wait from the silence alone | A node may lose the store long after it has lost its peers |

**What remains.** Such a node still answers its own ranks' gets. And it keeps its right if the part of the job that has the store is so small that it watches none of it, which takes more than eight nodes, and giving up seven eighths of them. That second part [has been mended](given_up_holders_hear_only_each_other.md).

**Test.** `stories.given_up_holders_confirm_lost_writes`.

**Cost.** Last holders are given up no sooner than twice `FERRY_EXPEL` after they fell silent. Fences time out on a node that has missed both the store and another node for `FERRY_EXPEL`. A fence reads the clock once.

**Attack.** An independent test broke this in two ways, [both mended since](given_up_holders_hear_only_each_other.md): a node must now hear all others. Holders that had lost only the store could not be given up, which is right. The gets [were mended later](given_up_holders_answer_own_gets.md). The fences that time out break the promise that healthy memory carries on: `open.outage_and_crash_stop_healthy_fences`.
