# The last of three machines gave itself up

**How it showed.** Two of three machines crashed ten seconds apart. The third had all data and the log, never took over, and ended
itself.

**Cause.** A node that heard nobody never stopped doubting, and after `FERRY_EXPEL` took its own expulsion for granted.

**Fix.** The doubt ends if the store answers all along. The node asks for the others in the log, and expels those that do not
answer there within twice `FERRY_EXPEL`.

**Test.** The simulator's `WholeMachines.TheLastOfThreeGoesOn`.

**Cost.** Two new kinds of event, `miss` and `present`.

**Attack.** A reviewer who did not write it simulated the crash of a machine followed by cuts and pauses of the others, and no
node ended itself. With a job's own etcd on three machines, two crashes end its quorum, and then the last machine cannot go on
([why](two_members_need_each_other.md)). The reproducer now finds etcd off its `PATH`, so it passes only with `FERRY_KEEPERS=one`.
