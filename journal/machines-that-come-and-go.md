# Machines that come and go: the launcher's side

**The problem.** `--rejoin` brought memory and no ranks, so a job ended with the last machine that it began on. A replacement
needed the number of the machine that had gone, which no autoscaler knows. At a new address it waited 30 s for its predecessor's
expulsion, and then printed the job's history as news. [The manual](../docs/spot.md) says what happens instead.

## Choices

**One rule starts ranks.** Once the log says that the program wants ranks, each vacant rank of a node with an agent gets a process.
That covers a rejoin, a late machine, a restarted node and a single rank. A process is nothing to the job until the log admits it: its status
does not count, and it is killed at a warning or at the job's end. Otherwise a newcomer that exits with 0 would be the survivor of a job that has lost all its ranks.

| Question | Chosen | What lost, and why |
|---|---|---|
| Which ranks are started again? | Those that are no survivors: killed, or lost with their node | All that fail. A program that says "bad input" and exits would say it four times. |
| How often? | Three restarts in ten minutes, and then never | A total would run out in a job of weeks. Backing off for ever does not end a program that always crashes. |
| Are nodes restarted whenever the program wants ranks? | Only with `--restart-agents` | Always. Halcyon asks, so killing a node would stop being a way to try a lasting loss. |
| Does Ctrl-C on a rejoined machine end the job? | Once its ranks are in | Never, as for empty agents. Nobody could end a job whose first machines have gone. |
| What is "another program"? | The words of the command, and the contents of the programs and scripts that they name | The first word's file is only `python3`. Every file that is named would include the output. `/usr/bin` is left out, or a security update would shut out every newcomer. |

The first machines may still run different programs. A newcomer must match one of them, and only if the job wants ranks.

### The same command on every machine

A machine must learn whether the job runs, and which number is free. The meeting place cannot tell it, since a job that was killed leaves the same files as one that runs.

| Option | Why not |
|---|---|
| Take a free number from the log | There is no log before the start, so the first machines would still need numbers. And a dead job's log shows live nodes. |
| Heartbeats in the meeting place | Writes to a shared folder all day, and a suspended job would look dead, and lose its name and files. |
| Call the port for observers | It opens only after the meeting, when the secret is known. Eight machines of `4..8` could start two jobs in that gap. |
| **A badge in the meeting place, and a beacon that answers with its name** | One more port and thread, only in jobs that may grow. |

Badges are only hints: the meeting and the log refuse two launchers of one number, as they would a user's mistake. A paused launcher's kernel
accepts, so its job counts as running. If all are silent, new machines wait `FERRY_EXPEL` and then begin another job. That is wrong if they are only
cut off from all the old ones, but a fleet that has lost every machine must start again without a person.

### A predecessor that has lost power

An expulsion waits 30 s because it is final for the node's ranks. With a replacement at hand those are worth nothing, and once its shards are repaired it holds
no data. So the newcomer then appends its end, by an event that is void if any shard needs that node by the time it lands. It does not do so for a predecessor that accepts
its call, that was drained, or that has the job's last ranks.

## What the rig found

- **A newcomer tried dead keepers first.** It began with member number `machine` of the job's etcd, which was often its own predecessor, once for each of its clients. With a dead
  single keeper it waited 2 s before it looked in the folder. Four of 16 joins took 3.7 to 8.0 s. It now calls all keepers at once; the worst of the next 28 took 2.1 s.
- **Each power cut leaked descriptors** on the machines that stayed: an exit watch in each partner's agent, and a tether in one launcher. Both are idle on purpose, so TCP never
  ends them. Only the latest of each node or machine are kept. The average over all machines hid this, since most are young; the rig now counts those that last.
- **The last launcher of a job removed all badges,** even those of the next job. One late machine of 80 had its meeting removed, as by a second machine 0. It removes those of the dead.

## Figures

On a quiet virtual machine with 32 cores (AMD EPYC), four rigs at once on 8 cores each, but 256 nodes on all. Every run was verified. Each is one run, unless more figures stand there.

```sh
CORES="--cores 1 --ranks-per-node 1 --mbit 3000"
H="-- halcyon --mib-per-rank 64 --prefetch 15 --compute-us"
scripts/rig $CORES --losses 16 --gap 12 --new-addresses $H 500 --seconds 260     # and with --etcd
scripts/rig --losses 16 --gap 9 --new-addresses -- halcyon --seconds 260
scripts/rig $CORES --machines 4..8 --at 8:arrive:4-7 $H 5000 --seconds 19
scripts/rig --machines 16 --nodes 16 --ranks-per-node 1 --new-addresses --mbit 300 \
    --at 2:warn:5 --at 8:arrive:5 --at 16:cut:7 --at 26:arrive:7 -- halcyon --mib-per-rank 1 --seconds 36
```

**Each of 8 machines is replaced twice,** which is a loss every 15 s. The goals are 90%, and 3 s to a newcomer's first operation.

| The limit | Log | Operations a machine-second | Without faults | Share | To work: least and most, s |
|---|---|--:|--:|--:|--:|
| Cores | The job's own | 2,767 | 3,012 | 92% | 0.3, 2.1 |
| Cores | `--etcd` | 2,806 | 3,012 | 93% | at most 1.9 |
| Links of 500 Mbit/s | The job's own | 1,121 | 1,955 to 2,001 | **56%** | 0.3, **4.8** |

The runs without faults were shorter, and a job gains speed as it runs: 2,806 to 2,926 in 20 s, and 3,012 in 85 s. One of 260 s may take two points off the first rows.

Where links limit, a replacement costs the job 7 s of its work. A machine's 512 MiB of copies go to the others and then come home, which is up to 8.6 s of its own link,
and the job runs at the pace of its fullest link. By that figure 90% needs 70 s between losses, and machines that live an hour would give 98%; neither was run. A newcomer
that comes a second after a power cut waits for the repair, as all ranks do. That took 4.2 to 6.0 s against a floor of 2.2, while earlier shards were still going home.

**Four machines, and four more.** The goal is 1.8 times the rate. They worked after 0.4 to 0.7 s.

| Computing in a task, µs | 500 | 2,000 | 5,000 |
|---|--:|--:|--:|
| Gain | **1.43, 1.44, 1.49** | 1.88 | 1.96, 1.98, 1.99 |

At 500 µs agents take much of each machine's one core, and the arrays stay on the first four. A job that starts on eight has 1.76 times their rate.

**256 nodes,** from a boot to the first operation:

| After | The job's own log | `--etcd` | The others' longest wait |
|---|--:|--:|--:|
| A warning | 0.9 s | 1.0 s | 1.6 s |
| A power cut | 2.6 s | **6.0 s** | 7.9 and 4.4 s |

In that slowest run the nodes were up after 1.8 s. A repeat on a busy host took 2.7 s. There the others' waits rose just as the 32 copies that go home
filled the new machine's link, so moves are the likely cause.

**A warning still stalls the others** for 2.6, 3.1 and 4.0 s in [the rig's uneven job](rig.md#losses). We had suspected shedding's tests, but without them it is 2.1, 2.5 and 4.1 s.
Where cores limit, it is under 0.1 s. All moves start at once, whatever their links can carry; pacing them was not tried.

**160 losses in 13 minutes,** warned, cut and killed in turn, among five machines beside a sixth that stayed. The host was busy. From the second quarter to the last:

| Log | That machine's private MiB | Its descriptors | Mean time to work, s |
|---|--:|--:|--:|
| `--etcd` | 16.0 to 17.0 | 105 to 105 | 1.64 to 1.82 |
| The job's own | 17.9 to 19.2 | 147 to 163 | 0.76 to 0.84 |

Every launcher and agent remembers the whole log, which would explain those 12 to 16 KiB a loss. A keeper also holds the connections of a machine that has lost power until TCP
gives them up: by Linux's defaults after a quarter of an hour, or two hours for an idle one to its member of etcd.

**An hour, at `12cdf7df`,** on links of 300 Mbit/s and a host with a load of 25 to 140. We had spaced the 400 losses too closely, so all fell in its first 28 minutes. The result was verified, and no healthy node was expelled.

```sh
scripts/rig --machines 5..6 --at 0:arrive:5 --new-addresses --mbit 300 --losses 400 --kinds warn,cut,kill --gap 2 --down 2 --seed 8 -- halcyon --mib-per-rank 2 --seconds 3600
```

From the second quarter to the last, the lasting machine went from 51.4 to 53.9 MiB, and from 224 descriptors to 168. The mean time to work went from 0.83 s to 0.75. So memory still grows with the log.
One cut of the 133 was noticed only after 30 s, and its replacement waited that long, though the job stalled for only 1.7 s. We did not find out why.
