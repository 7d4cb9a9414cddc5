# Launchers ask each other what they know

In the code this is the **canvass**. It was first called the recall, but that word was taken.

## The problem

The store of a job's log can come back with an old disk. Launchers met that with timers. With etcd they held back for 1.5 s after an absence, 3 s after a loss or a
rejoin, and 0.5 s after each batch that was put back. With a folder they held back for 10 s, and ended if they had been away for 2 s, unless they were the last
machine, or the keeper and only writer. Nobody asked anybody, and the simulator's log never forgot, so only real processes could show a mistake.

68 pages of [bugs](bugs/README.md) are about where the log lives. Several of the last were caused by fixes: [a hold that renewed itself](bugs/hold_renews_itself.md),
[one shorter than a retry](bugs/etcd_hold_is_shorter_than_retry.md), [a put-back that made two histories](bugs/put_back_makes_two_histories.md). Three open pages ended by saying that launchers
would have to ask each other. A timer is too long whenever everybody is there, and too short whenever the one who knows cannot reach the store.

## The rules

They are in [docs/recovery.md](../docs/internals/recovery.md#a-store-that-forgets), and `core/canvass/canvass.cpp` is all of them, without I/O. A store tells it two things, how long it
has been out of touch and whether it lacks what it has delivered, and asks whether it may act (`store/trust.h`). The first draft had five rules. These parts of it changed.

| The draft | What was built | Why |
|---|---|---|
| Ask whoever is not silent already | Ask every machine with a live node, for a whole lease | To a machine that was cut off, all the others are silent already. It would believe the store in the moment that the cut heals, which is [a bug that has been met](bugs/short_cut_forks_restored_etcd.md) |
| An absence is half a lease | So it is for a folder. With etcd, any broken connection is one | No etcd is restored without breaking them, and it can be back in less than a second |
| Adopt the longest log | Wait until the store has delivered it | Its holder puts it back anyway. etcd's batches have keys and seals, which would have to travel too. The price: if the holder dies between its answer and the put-back, the others wait for `ferry drain --gone` |
| Carry the length on connections that exist | A call for each note, and three deputies in a job of over eight machines | Tethers lead to the keepers and to one neighbour, and what they had carried would be from before the restore. Only an answer from after it counts |
| Logs that differ never both go on | Also: events are withheld from the agents, and a fork removes the job from the store | See below |
| The store forgets no event while all who know it are away | It has also been down for half a lease | A folder that goes back between two looks of a launcher, to just what that knows, gives it no reason to ask. The others tell it as soon as they see the loss, and a fork ends the job, but there is a gap of one look |

**A write that is under way.** Nothing can call it back, and it can take the place of a lost event. The first simulation of that failed: the two machines that found the fork ended,
and a third woke up, heard from nobody, and went on with the wrong event. etcd's client had always removed the job in that case. Now the folder's does too.

**Who is asked.** Claims of a machine without a live node are ignored. Otherwise an expelled keeper that has gone on in its memory would end the healthy job.

**A doubt that keeps coming.** Behind a proxy that breaks the watch every 1.2 s, a new lease for a dead machine after each break would never end. So a question that is open
keeps its time, but gets at least a quarter of a lease.

**A folder that is always slow.** If each look takes half a lease, each is an absence, and the answers to one question come during the next look, which asks anew. No test showed that stall; it was found
by reading. After a slow look the answers are awaited first. To do so after every look would make the wait itself the next absence.

## What it costs

| | Before | After |
|---|---|---|
| A healthy job | | No note. One more thread, view and digest of each event in a launcher |
| An outage of etcd, when all machines are there | 1.5 s | A few round trips |
| A loss, when all are there | 3 s with etcd; 10 s, or the job, with a folder | A few round trips |
| A power cut of the keeper, with the log in the folder | 2.27 to 2.31 s until a get of its memory, in three runs | 3.10 to 3.16 s: a lease more. A keeper that is killed refuses the call, and is not waited for |
| A power cut of the other of two machines | 0.97 to 0.99 s | 0.96 to 0.99 s |
| A loss while half of the machines are away | The log is put back, or the job ends | The job waits for them, or for the operator |

An election in the simulator, with 256 machines: 7,638 notes, or 5,351 if the first deputy is dead. If each asked all, it would be 130,560. Datagrams would have been cheaper than calls, but a job
must work where UDP is blocked, and there everybody would pass for silent. Gossip of the longest length along a few links would be cheaper still, but it is right only if it has had the time to spread,
which is a hold again.

The code is longer by about 650 lines, where it was meant to be shorter. The holds were few lines. What is long in `store/` is finding a loss, reading past it and putting it back, and all of that is still needed. Only
consensus among the launchers would remove it, and that was rejected: it would put our own Raft where etcd is.

## How it was checked

`model/canvass.pml` has three launchers, logs of two events, any pause, writes that land late, and one restore: 543,698 states. Each of its five safeguards is missed within 40,000 states if it is left out. The
first version of the model kept only the longest claim that a launcher had heard, and Spin found that two claims of the same length can differ. The code keeps one for each machine, and was right by luck.

The simulator's store that forgets (`tests/sim/launchers.h`) runs the shipped `Canvass` on 2 to 12 machines, with pauses, cuts, crashes and restores that stay within the assumption. 40,000 seeds passed in 18 s.
It has no agents: it checks that all are shown the same events, and that none is confirmed with less than another has been shown, which is what their own simulation takes for granted.

| Planted bug | Caught by |
|---|---|
| `trust_after_absence` | Seed 10, and two stories |
| `trust_shorter_log` | Seed 10, and one story |
| `put_back_without_majority` | Two stories. No seed can, since the majority matters only where the assumption fails |
| `go_on_with_other_history` | The story of the write that was under way |

The history check ran 104 faults in jobs that began with a restored, a lost and an emptied etcd (seeds 3800 to 3808), and 175 drawn ones (3900 to 3910), with `sealed-prompt` as strict
as it first was. It found no violation in 8.6 million calls. Nothing ran on a real NFS, and deputies ran as real processes only on ten machines.

## Repairs wait for the log

Three members of etcd outlive one crash, and the log then moves to the folder. A fence that returned before the move promised more than was true. So [every launcher](bugs/spare_ends_repair_before_log_moves.md) holds back the event that ends a repair
while the members try the folder, for at most five leases from their first doubt. The draft then wanted `FERRY_ERR_UNPROTECTED`. That was not built. If the folder is on the machine that has failed, the trial never ends, and every
fence for the rest of the job would fail after one crash, which the job survives today.
That falls under [the bound of two members that die together](bugs/two_members_die_together.md).

## Rejoins

[A machine is claimed by an event](bugs/two_rejoins_share_a_machine.md), and [a rejoin judges no silence](bugs/rejoin_takes_silent_agent_for_dead.md). The draft also asked that proofs of death be written once. `Neighbours`,
`Farewells`, `Membership` and the keepers' fate still each call somebody. None of them lifts a lease.

## A second pair of eyes

A tester who had not read this page ran some 55 stories on [the rig](rig.md), most of them on `6bee394d` too. A rank put and fenced a word after each fault, and read it at the end. They
had 1 to 10 machines, with the log in the folder, in the job's own etcd, in an outside one and in one launcher. The faults were power cuts, kills, pauses, cuts and warnings; a restart of etcd; slow syncs and slow
opens; a firewall before the launchers' ports; restores of both stores, before and after a crash; and rejoins at the same address and another, twice in turn, two at once, and beside a paused launcher.
The host's load was about 150 on 32 cores, and most stories ran once, so a few tenths of a second mean nothing.

**What held.** No story gave an old value, a lost write or two histories, and no single fault ended a job or stalled it for good. Two that restored the folder and then cut the keeper's power, and had not ended
after 200 s on `6bee394d`, went on.

**What did not.**

- [A slow folder waited anew for the dead](bugs/slow_folder_waits_anew_for_the_dead.md), and a keeper for its deputies.
- [A replaced keeper ignored its warning](bugs/replaced_keeper_ignores_warning.md).
- [The fourth machine of four ended a repair early](bugs/spare_ends_repair_before_log_moves.md). The gap was known, and a job was lost through it at the first try.
- [A rejoin believed a firewall](bugs/rejoin_believes_a_firewall.md). That was known too.

| The first fence after the fault, at a lease of 1 s | `6bee394d` | As first built | After those fixes |
|---|---|---|---|
| Folder, 3 or 10 machines, the keeper loses power | 2.3 to 2.4 s | 3.1 to 3.3 s | 3.3 s |
| The same on 10, behind a firewall before the launchers | 2.3 s | 4.1 s | 4.0 s |
| Folder with syncs of 0.7 s, another machine loses power | 3.8 s | 8.2 s | 6.9 s |
| The same, the keeper does | 7.9 s | 14.1 s | 11.6 s |
| Folder with opens of 0.3 s, another machine loses power | 5.8 s | 16.4 to 18.5 s | 9.7 s |
| Own etcd, a member loses power, and there is no election | 0.9 to 1.0 s | 0.9 to 1.0 s | Not run again |
| The same with an election | 1.9 to 3.0 s | 2.8 to 4.1 s | Not run again |
| Own etcd on 4 machines, syncs of 2.5 s, a member loses power | 1.2 s, and the log is not safe | 14 to 62 s, or 1.3 s on the spare | 13.7 s on the spare |
| An outside etcd starts again, and a machine loses power | 2.2 s | 1.4 s | |
| A rejoin with an outside etcd, until its agent is up | 3.3 s | 0.3 s | |

The extra second after an election seems to be the lease again: a launcher whose client is still calling the dead member finds the log in the folder, and asks everybody. It could ask while it
waits for the store, and so know the dead beforehand. But in a large job that is a flood at each hiccup, so it was not built. The row with slow syncs is the price of making repairs wait. The five leases bound only the trial.
After the move each event of the failover takes two syncs, where it used to land in etcd first.
With syncs of 6 s we traced a trial, the batch of past events, and up to four more that two launchers wrote by turns, since each loser of a race for a name writes again. The worst order took 61 s.
The past events are in etcd already, and the next batch syncs their name too, so that batch has one sync. The worst order then took 55 s, once in twelve runs.

**The bounds.**

- *The assumption was too wide.* A launcher asks the machines that have a node in its own log, at the ports named there. One that slept through another's rejoin does not know the new launcher, and that one does not ask
  the expelled. So a machine that had rejoined since the backup could be running, and know all, and still not be heard. At first the documents said whose word counts, since a fix seemed to need
  calls to every expelled machine for the rest of the job. It needs them only while the store is away: [a newcomer introduces itself](introductions.md). That adds a quarter of a lease to the waits of a few round trips above.
- *A folder that is swapped with no outage.* Only an answer from the others can show that, and nothing prompts the question. To ask before every write would close the fork, and would add a lease to the first failover
  of every job whose log is in the folder. The gap is one look of the launcher that knows more. It stays.
- *A write that is under way.* It is narrower than it sounds. A batch is a draft first, which gets its name by a link. A restore takes the draft away, and the link then fails. So the writer must stand still between its look
  and the making of its draft, or the backup must hold that draft. A second look at the clock after making the draft would close the first case but not the second, so the bound would stay as it is.
- *The one who knows most dies before it has put the log back.* Its agents may have acted on what only it knew, so the others must wait for the operator's word.
