# Open: two of three members die together

**How it showed.** Of three machines that run the job's etcd, two lost power within a few seconds. The third had a whole copy of everything
by then, but no log. The check met it too: a crash, its repair, a pause, and a second crash.

**Cause.** The log [left etcd](last_machine_gives_itself_up.md) only once a member had been silent for 4 s, and that move needs a majority.
A repair can be over after one lease.

**Fix, in part.** The log now moves as soon as a failover begins while a member's launcher is late with a call, if etcd would then have no slack. The
folder has been tried by then. So the move is under way before the repair is, and a hiccup that causes no failover moves nothing.
A launcher that has been killed is also found within 0.3 s, and not 2 s.

**What remains.** Two members crash before the first failover, or the second crashes while a spare is replacing one that was killed. Of three
machines, that loses memory anyway. Of four, it need not. The move also comes after the repair if [one sync in the folder](slow_folder_keeps_log_in_etcd.md) takes most of a lease.

The first of these cannot be mended for free. Two members must be able to go on without the third and the folder, which that one may serve.
If the third and the folder could also go on without those two, a cut between the pairs would make two jobs. A job without etcd makes the other choice,
and outlives this.

**Test.** `lifetimes.power_cuts.after_the_repair` for the fix. `open.two_members_die_together`, which is
expected to fail, for what remains.

**Cost.** A cut of one lease, and no longer of 4 s, can move the log for good. Each member's launcher calls the others five times a second.

**Attack.** A reviewer who did not write it ran the first script again, with three machines and crashes 2 s apart. The log lived in all three runs. In one,
the second crash came before the repair, and both holders were waited for. The script for four machines shows what remains, and its control passes.

The fix had also added two waits to `lifetimes.power_cuts.in_turn`. That for the repair is right: the move now comes first, and without it one run in
three killed both holders of some memory. The other, a sleep of 3 s, was not needed, and has gone.

Another reviewer found the end of `after_the_repair` too weak: it also accepted a warning that the job was waiting for a last copy. It now demands that the
job finishes, and passed 12 runs of 12. Without its sleep, `in_turn` is only stricter.

That reviewer also thought through two more ways out, and built neither. To move the log at the start would mend this case, but one crash would then stop a job whose folder
is on one of its machines. To go on from the third member where the two are known to be dead is not safe: they may have taken over memory, and confirmed writes to it, without the third having heard.

A third reviewer found the new end of `after_the_repair` stricter than the old. It passed 125 runs of 125 on a crowded machine, 75 of them on two shared cores, and 3 of 3 under
ThreadSanitizer. It did fail when [the folder's syncs were slow](slow_folder_keeps_log_in_etcd.md).

**How it ended.** The argument above was read again, and holds. The case is [not promised](../../docs/not-promised.md). The script that was
expected to fail has gone, and [`bounds.two_members_die_together`](../../tests/bounds/two_members_die_together.sh) asserts what is documented.

**A second look,** by a tester who wrote neither. The argument holds only given the choice that two members go on without the folder. So this is a
trade, and a job without etcd has the other side of it. The script now demands the message of both survivors. It does not check five machines.

**A third way,** which has not been built. Of four machines and the folder, any three could be the quorum: two machines with the folder, or three without it. Any two such sets meet, so that would outlive both this case and the crash of the folder's server.
But etcd cannot count a folder as a voter, so it takes a log of ferry's own making. The case is therefore open, and not impossible.

**An attempt.** After 10 s without an answer from etcd, a member's launcher wrote its log and a move of its own making to the folder, as the first batch there. The others followed it as after any move.
With that, `open.two_members_die_together` passed. Then the two members were not killed but cut off together, with the folder read-only for them. They expelled the others and changed the word, with a fence
that gave `FERRY_ERR_UNPROTECTED`. The others took the log to the folder. A get then gave `FERRY_OK` and 2 on machine 2, and after that `FERRY_OK` and 1 on machine 1. So it was taken out again.
`stories.two_members_cut_off_split_no_job` keeps that scene.

**Why no rule for the survivors alone is safe.** Take a run in which the two members die at some moment, and one in which they are cut off from the others and the folder at that moment. The survivors receive the same
packets and read the same files in both, so they act alike. In the second run the two are a majority of etcd, and take memory over. If the survivors serve their copies in the first run, they give old values in the second.
So a fix must also stop the two, unless they have the folder or a third machine: that is the third way above. Of three machines it must then give up the crash of the one that serves the folder.

The operator's word, by `ferry drain --gone`, could tell the two runs apart. But today a wrong word costs only the memory that it names, and here it would make two jobs.

**How the job ends today.** With `FERRY_GIVE_UP=8s`, `ferry_finalize` gave an error on both survivors. Within 40 s both launchers had named the silent nodes. The one without a vote gave up.
The member's stays until it is ended, since one of the two could come back and make a majority with it. It used to advise `ferry drain --gone`, which needs the log.
`stories.ranks_give_up_without_two_members` demands all that.

**Attack, by an independent test.** The argument holds for silent deaths and rules for the survivors alone. It does not cover killed processes, whose resets tell the two runs apart, and does not show that no fix exists. The title still says "Bound". The new story passed.
