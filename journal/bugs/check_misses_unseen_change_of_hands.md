# Open: the check blames a lock that missed a change of hands

**Found by** a full run of the tests, in which `check.machines` ran beside other load. It is meant to run alone.

**How it showed.** Seed 5 gave one `needless-timeout`. Rank 7 kept a mutex for 11 s on purpose, rank 11 then held it for 0.1 s, and rank 7 took it again and kept it.
Rank 8's lock began 4.5 s before that turn, made no attempt during it, and gave `FERRY_ERR_UNREACHABLE` after its timeout of 6 s.

**Cause.** That is what `ferry.h` says: every attempt had found the same live rank. The rule joins two holds of one rank only if no other lies between them, however short.

**Not changed.** A mutex's word does not count its holders, so the lock cannot know better. To join such holds in the rule would excuse more than it does today, and the record does not say when a lock made its attempts.
So this false alarm can come again. It has been seen once.
