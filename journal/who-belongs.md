# Who belongs to a job

**The problem.** In a job that may grow, a launcher decided from one look at files and from silence whether a job ran, and which number was free.
Independent tests of the operator's side found ten bugs of this one cause: second jobs, deleted logs, a rank killed by a spare, and gatherings that ended every machine.
Earlier fixes had each added a timer or a question, and nothing simulated them.

## The rules

| Question | Before | Now |
|---|---|---|
| Does a job run? | There is a decision, and somebody answers or takes a question away in time | Some badge names a run |
| When does such a badge go? | After silence | By its holder, by the log (an expulsion, or the job's end), by a proof on the holder's own machine, or by the operator |
| Which run? | The one that the store calls the latest | The one that a launcher names when it is called |
| Which number? | One without a badge, or one that has been silent for half a lease | One that a launcher's view of the log calls free. The claim in the log decides. |
| Who is among the first? | Whoever has left an answer | Whoever also answers a call just before the decision |
| Two that decide at once | Not considered | Each names its run on its badge, and then looks. At least one sees the other, and stands back. |
| A machine goes while they gather | Errors for all | Whoever's number no longer fits starts over, under a new name |
| One goes after the decision | All waited for it in a second meeting, in the job's own etcd | There is no second meeting. The log is told that its agents never started. |

`core/arrival/approach.h` and `muster.h` decide, and `launcher/usher.h` acts. The question in the store, the four grades of a number's use and the second meeting are gone.
The exchange of offers stays in `store/meeting.cpp`, which jobs of a fixed size share; the simulator has only a model of it.

## What lost

| Option | Why not |
|---|---|
| A reset counts as a death | A firewall forges it. It is what made a killed job start again by itself on other machines, and that is the main cost here. |
| An option that takes over a name | In a boot script it would be the old guess again. Removing the badges is an order about one run, and a job that lives undoes it. |
| A spare reads the log itself while it waits | It needs a number for that, and would speak to the canvass and the keepers as a machine that it is not. Beacons pass the log's word on instead. |
| Starting over in the second meeting | A launcher cannot know whether others have already passed it. The job's own etcd holds one run, so each can create or find that alone. |
| Anybody takes the number 0 from a silent holder | A machine that is cut off would depose the others' host again and again. Only one that hears enough others to begin may. |
| The most common program wins | Odd machines can hold all the numbers, so the count is not known. Machine 0 stands for the job, and the others say why they leave. |

## What the simulator found

`Fleet` in tests/sim runs both state machines through deaths, warnings, cuts, pauses, suspensions, spares, and a store that comes back empty or old. Compaction does not touch badges, and is left out.
CI runs 300 seeds, and 50,000 have passed. Two kinds of split in the first campaign were the model's own: it counted an expelled sleeper as a member, and let a launcher join a job that had ended.
The third is real, and the campaign now avoids it: see below.

A wrong guess in the shell: a launcher that could not call its own beacon swept its own badge away.

## What is left

If the store forgets a launcher's badge while that sleeps, and the rest of the job sleeps too or leaves, nothing that a new machine can reach tells of the job. It is then like a first start.
The same holds for launchers that cannot reach an emptied store for 3 s while new machines can. `tests/open/forgotten_job_loses_its_name.sh` shows it.

## What it costs

- A job that may grow starts no sooner than 3 s after its first machine, where it took 0 to 1 s.
- With no free number, a replacement for a machine without power waits for `FERRY_EXPEL`, unless it is given `--machine`.
- A job that has lost every machine needs one command from the operator, unless the machines come back with their addresses.
- Waiting launchers call all beacons again and again, each at about 50 calls a second, and machine 0 ten times a second. This has not been timed on hundreds of machines.

**Attack.** An independent test began a job again on other machines after `SIGTERM` (at once, and in turn) and `SIGHUP`, and on the same machines after `SIGKILL`. Each began in 4 s.
A second job of a fixed size [removed the files](bugs/namesake_removes_living_jobs_files.md) of a living one of its name, since such jobs have no badges.
Machine 0 or 1 was killed as the decision was made, or 0.15 s later, and the rest ended well in 4 runs of 4. Four spares raced for each of two numbers, twice: one got each, and the others waited on.
