# A launcher that nobody would ask introduces itself

## The problem

[The canvass](recall.md) asks the launchers that one's own log names, on machines that have a live node there. A machine that has slept through a `--rejoin` has never heard of the new launcher.
If the store is restored too, and only that newcomer knows better, the sleeper believed the store. The simulator showed it first. On real processes (`tests/lifetimes/older_folder.sh sleeper`),
`ecee67b3` let an expelled rank read 2 with `FERRY_OK` from a word that had been fenced at 5. A launcher whose agents were all restarted since the backup was not heard either.

## What any fix must do

Call the sleeper S and the newcomer W, and compare two runs from S's side.

- A: the others have crashed while S was away, and nothing else has happened. S must go on, or one crash would stop a job of two machines.
- B: they have gone on, W has come, they have crashed, and the store is back at what S knows. W runs, and cannot reach the store yet.

The store shows S the same in both, and so does each address that S knows. So:

1. **W must call S.** Nothing else differs between the runs.
2. **No rule is safe without timing.** In A, S goes on after some time T. In B it does the same, unless W's call comes within T.
3. **T is not zero, even if every call of S is refused or answered at once.** S may have been cut off until the moment that it reached the store, and so may all who answer it. So A pays T too.
4. **W cannot back off beyond T,** since that cut may end at any moment. Nor may it give up an S that is not known to be harmless, even after a refusal, which may be a firewall's.

## The rule

A launcher's **arrival** is the event since which it has been its machine's launcher, with a live node. Whoever has that event asks it. For a launcher without a node, the end of its log takes that place.

While the store has confirmed nothing to it for half a lease, or has lost events, a launcher sends an **introduction** in each round to every launcher of its log that may lack its arrival, replaced ones too.
One that lacks it takes the introduction as an answer, and so waits for the store to deliver as much. One that has it **nods**, and is not called again. And each inquiry **listens** for a quarter
of a lease, which is at least two rounds, or for a second if that is less. A restored store has been down for half a lease, so W is calling by the time that S can begin to listen.

| Option | Why not |
|---|---|
| A launcher that hears none of those it knows does not act | It stops run A for good. And two sleepers would answer each other |
| A newcomer counts only once all have nodded | No machine could rejoin beside a dead one |
| Call the expelled all the time, ever more rarely | Point 4. At the full rate, a healthy job would call dead addresses for the rest of its life |
| Tell only on seeing the loss | W may reach the store long after S |
| Listen only if some machine has not answered | It would save a quarter of a lease after an outage of the store, but a replaced launcher that has slept answers too |
| Listen for a whole lease | It leaves more room for a slow call, but a killed keeper would cost as much as one that loses power. A quarter is what a machine gets that was silent the last time |

## What it costs

| | Before | After |
|---|---|---|
| A healthy job, with or without rejoins | No note | No note |
| The keeper of two machines is killed, until a get of its memory (four runs each, a lease of 1 s, a busy host) | 2.27 to 2.30 s | 2.47 to 2.48 s |
| An outage of the store, when all machines are there | A few round trips | A quarter of a lease, rounded up to rounds of 0.1 s |
| A power cut of the keeper | A lease | The same lease, in which it listens |
| A crash of any other machine | No inquiry | No inquiry |

Only the second row is a measurement; the others follow from the rule. A folder so slow that each look is an absence pays the listening at each look.

During an outage a newcomer calls each live launcher until it nods, once in its life, and each dead one in every round. A launcher that was replaced after all its agents were seen to exit is forgotten, so warned
machines add nothing. **One that was expelled is never forgotten,** so this list does grow, by one for each machine that falls silent for good. Point 4 says that it must.

## How it was checked

`model/canvass.pml` lets one launcher be a newcomer: 1,255,113 states. Without introductions it fails within 5,000, and without listening within 2,167. It has no replaced launcher and no deputies.

`tests/sim/introductions_test.cpp` has both. On 2 to 10 machines it pauses, cuts off, crashes, expels and replaces launchers and restarts agents, restores any backup, and wakes the sleepers.
20,000 seeds passed, and as many of the older campaign.

| Planted bug | Caught by |
|---|---|
| `newcomer_keeps_quiet` | Seed 1, and two stories |
| `trust_without_listening` | Seed 168, and one story |

The second was in the first draft by mistake, and that seed found it. The draft also kept calling its own predecessor, which the story that counts notes found.

The same story with an etcd of `--etcd` ran once by hand: the rank read 2 before the fix, and waited after it.
Two versions of the story on real processes showed no old value without the fix. With a long `FERRY_EXPEL` the misled sleeper only waits for its silent partners. It reads its old copy once it has expelled them.

## What is left

- **Two launchers that have never heard of each other.** A `--rejoin` that starts from the restored store knows only the launchers in the backup, and W cannot know it. If none of those knows better, it sees
  just what it would had nothing been lost, and appends. Neither has an address to call, so no rule among launchers can help. It holds no copy, and a sleeper that does has heard W and shows its agents
  nothing. W then finds the fork, and the job ends.
- **A forgotten launcher** that was only paused, with all its agents dead, can append in the same way, with the same end. That is a choice: to keep it would be to keep every launcher that ever left.
- An introduction is believed without proof that its sender is still in the job, since the receiver cannot know. So a keeper that has gone on in its memory behind a cut, has lost or restarted its nodes, and is then paused,
  can make the others wait, or end the job. It gives them no old value. No test has that story.
