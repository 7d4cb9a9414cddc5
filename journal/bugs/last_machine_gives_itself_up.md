# The last of three machines gave itself up

**How it showed.** Two of three machines crashed ten seconds apart. The third had all data and the log, never took over, and ended
itself.

**Cause.** A node that heard nobody never stopped doubting, and after `FERRY_EXPEL` took its own expulsion for granted.

**Fix.** The doubt ends if the store answers all along. The node asks for the others in the log, and expels those that do not
answer there within twice `FERRY_EXPEL`.

**Test.** The simulator's `WholeMachines.TheLastOfThreeGoesOn`.

**Cost.** Two new kinds of event, `miss` and `present`.

**Attack.** A reviewer who did not write it simulated the crash of a machine followed by cuts and pauses of the others, and no
node ended itself.

## With etcd

**How it showed.** Where the three machines ran the job's etcd, the same two crashes ended its majority.

**Cause.** A silent member keeps its vote. [Taking it](two_members_need_each_other.md) let a cut and one crash end the job.

**Fix.** When the members that answer are just a majority, and no spare is about to help, they move the log to one launcher and
[the folder](two_machines_lose_their_keeper.md). There it outlives any machine, whether the silent one has died or comes back. They first try the
folder, and stay in etcd if that fails or hangs. This replaces the shrinking of etcd to one member.

**What remains.** [A second crash before the move](two_members_die_together.md).

**Test.** `lifetimes.power_cuts.in_turn` and `launcher.IsTheKeeper/LastOfThree.OutlivesTheOthersInTurn`. `beside_a_cut` still passes.

**Cost.** A cut of 4 s can move the log for the rest of the job. From then on failovers wait while the folder hangs.

**Attack.** A reviewer who did not write it read the move for forks, by a late write to etcd, a paused member or two offers at once, and found none. The check, on three
machines with crashes and cuts, found a second crash after the repair and before the move. [That is mended](two_members_die_together.md).
