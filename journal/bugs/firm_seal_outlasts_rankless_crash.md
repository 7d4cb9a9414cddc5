# A firm seal could not end after the crash of a node without live ranks

**How it showed.** A rank died, and the others heard of it. They then sealed a segment firmly. When the dead rank's node
crashed, `ferry_unseal` gave `FERRY_ERR_STATE` and said that a rank had failed since, though none had. No status had
warned the program. A machine that is shut down, ranks first, does just that.

**How it was found.** The independent check's new rule asks for the reason of each refusal. That raised the question of
what `View::failures` counts.

**Cause.** It counts events, and a node's failure is one even if all its ranks have failed before, since their
unmirrored memory goes with it. The unsealing compared only that count.

**Fix.** If the count has grown, one more round asks whether any rank sees a failure of a rank that is later than the
seal. Only then is the call refused.

| Option | Why not |
|---|---|
| Count no such event | The count also tells which unmirrored memory is lost. |
| Each rank looks at the ranks' last failures, up to the round's count | A newcomer that fails after the round hides its predecessor's failure, and from some ranks only. |
| Vote on it in the first round | A rank may fail during that round without having entered it. |

**Test.** `FirmSeals.EndAfterTheCrashOfANodeWhoseRanksHadFailedBefore`. The simulator's ranks still go by the count alone.
