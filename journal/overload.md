# No failure may feed on itself: dials are bounded, the collapse is not mended

**The problem.** [The rig](rig.md#the-collapse) showed two things. One slow link gets the healthy nodes of its machine expelled. And each
survivor dials a silent machine over 2,000 times a second.

**The result.** The dials fell to a tenth, and most trials cost one byte. The collapse [still shows](../tests/open/slow_link_expels_its_machine.sh)
with 16 nodes a machine, and in one run of three with 8. One design ended it, but hid half-failures, and we do not trade that promise. This page has each design, and what to try next.

All figures are single runs on a shared machine of 32 cores, at loads of 50 to 170. Trust the counts more than the times.

```sh
rig() { scripts/rig --machines 4 --ranks-per-node 1 "$@"; }
rig --nodes 16 --set FERRY_EXPEL=10s --at 2:link=20:3 -- halcyon --mib-per-rank 2 --seconds 20 --prefetch 15           # large
rig --nodes 8 --mbit 200 --set FERRY_EXPEL=6s --at 1:link=10:3 -- halcyon --mib-per-rank 1 --seconds 4 --prefetch 15   # small
rig --nodes 16 --set FERRY_EXPEL=15s --at 2:cut:3 -- halcyon --mib-per-rank 2 --seconds 6                              # cut, 16
rig --nodes 8 --mbit 200 --set FERRY_EXPEL=8s --at 1:cut:3 -- halcyon --mib-per-rank 1 --seconds 4                     # cut, 8
```

## Dials

Each conductor sent a scout to each silent *node* ten times a second, and every thread dialled again as soon as a dial had failed. Now each thread has one
turn in 100 ms for each other *machine*, for scouts and for dials that follow a failed one. The longest waiter gets it. When any call is answered, all that wait
for that machine go at once, so a link that is up for a moment should still reach all its nodes. A first dial never waits.

| | Dials | Most in a second, of one machine | Stall, s |
|---|--:|--:|--:|
| Cut, 16: `6bee394d` | 69,900 | 2,250 | 3.3 |
| In turns | 6,620 | 405 | 2.9 |
| Cut, 8: `6bee394d` | 8,390 | 541 | 2.7 |
| In turns | 2,520; 2,490 | 211 | 2.5; 2.4 |

The turns do not grow rarer, since a flapping link must be heard however long it has flapped. The bound is for each thread, so it still grows with the nodes of the
*calling* machine. Our first version made a second dial wait for the next flush even if its turn was free, which `LinksAtTheStart` caught.

## The collapse

The rules that we tried:

- **Small.** TCP keeps its order, so late requests and their replies try the path themselves, and one byte behind them tells the result. A probe is large only after
  a reset, or when the conductor asks for it. Such an echo must not ride on the other connection. **This one is kept.**
- **Turns.** While a probe with a machine is slow but moving, only the lane's oldest trial there sends large probes. The others count as moving.
- **Pause.** A node whose trials with two other machines crawl calls its link full, and says so in its pongs. No time counts against a path with a full end.
- **Proof.** As Pause, but both ends must lately have had a large probe echoed by another machine, and time counts at a quarter.

| Large job | Commit | Expelled | Failovers | Stall, s | TCP timeouts | Aborts |
|---|---|--:|--:|--:|--:|--:|
| None | `6bee394d` | 15 | 31 | 47 | 37,800 | 4,460 |
| **Small** | `df4074a8` | 15; 15 | 34; 33 | 59; 53 | 32,800; 40,100 | 3,760; 4,370 |
| Small, Turns † | `49cab754`, switched | 6 | 15 | 41 | 20,800 | 2,170 |
| Pause † | the same | 0 | 0 | 41 | 17,500 | 2,670 |
| Turns, Pause † | the same | 0 | 0 | 33 | 9,400 | 940 |
| Small, Pause | the same | 0 | 0 | 31 | 7,200 | 755 |
| Small, Turns, Pause | the same; `0b11a309` | 0; 0 | 0; 0 | 25; 39 | 6,200; 6,900 | 533; 614 |
| Small, Proof | `37ebfcd5` | 16 | 34 | 59 | 51,500 | 5,950 |
| Small, Proof, and turns only on proved paths | `da02cf24` | 0; 1 | 0; 3 | 43; over 83 | 10,600; 25,800 | 934; 2,510 |

† The link was mended after 40 s.

| Small job | Expelled | Failovers | Stall, s | Dials |
|---|--:|--:|--:|--:|
| None | 7 | 15 | 40 | 4,270 |
| **Small**; the last two runs are a reviewer's | 0; 0; 8 | 0 in the first | 7; 10; 45 | 1,030 in the first |
| Small, Turns, Pause | 0 | 0 | 9 | 1,010 |
| Small, Proof | 0 | 0 | 33 | 3,000 |
| Small, Proof, and turns only on proved paths | 0; 0; 0 | 0; 0; 0 | 62; 21; 33 | 4,440; 2,850; 2,920 |

**Our wrong guess was that the probes' bytes are the cause.** Probes of 64 bytes had ended the collapse, but they also pass every trial. Pause alone, with every probe
as large as ever, expels nobody. The cause is the verdict: a queue that overflows drops large packets first, so some of a machine's 1,500 connections really do pass
pings and no data for 7 leases. The bytes make that likelier. By reading, most that are left are the examinations', which begin after one lease of standing still.

**Why Pause lost.** All tests passed, and a reviewer broke it in minutes. Four machines of one node at 20 Mbit/s; one loses packets over 1,500 bytes. Leases until the first failover, where 13 are promised:

| | Before | Pause | Proof | Small |
|---|--:|--:|--:|--:|
| The healthy machines keep their links busy | 8.9 | never | 8.9 | 8.9 |
| Idle links, and loss one way | 8.9 | 20 to 28 | 9.2 | 9.1 |
| Under Halcyon | 8.5 | 14.3 | 8.0 | |
| Only between two machines, on busy links | 8.4 to 9.1 | | 17 to 24 | |

A healthy node's full link says nothing about its peer. And a node that loses large packets one way sees its probes crawl the other way, and calls itself full.
`Probes.TheFullLinksOfOthersDoNotHideASickNode` tells the first story.

**Why Proof lost.** Its proof comes from examinations, so it needs the very probes that Pause had kept from starting. It is also slower for a fault between two machines, and
by reading for one that spares the sick node's own dials, or only the largest messages.

**A race that Small uncovered.** With its timing, `Half.ANodeThatRecoversLateBlamesNobody` failed under one seed. A node whose own trial had just passed expelled a peer whose trial still
waited for a connection to time out. A trial that passes on a blocked path now holds expulsions back, as the opening of that path does.

## What is left

1. **Take the proof from data.** A node works if it has lately received a large message whole, and some peer says in a pong that it has received one from it. That costs no probe.
2. **Excuse only the odd one.** Count time slowly only toward a node that works and is full while none of its partners on other machines is. Then the healthy end needs no proof, and holds no
   examination. A sick node cannot claim to work, and where all links are busy nobody is excused. A node that is slow beside one that is sick needs thought.
3. With that, take Turns back from `0b11a309`. Large probes are still sent for each pair of nodes, and so are resets.
4. Pings have their own thread, connections and datagrams, but share the link's queue with data, and their thread accepts all calls. `SO_PRIORITY` was not tried; the rig's queue would ignore it.

Not tried: a starved machine, cold memory, a flapping machine of many nodes on the rig, real machines.

## What shedding's tests cost

This is by reading alone. An inquiry has four nodes saturate their links for three quarters of a lease, and each probe comes back as an echo. That is up to 375 MB at 500 Mbit/s, so
five of them explain the third of all bytes that [the rig](rig.md#healthy) found in 15 s. On uneven links the slowest few always lag, so they are always suspect. Only `usual_until_` spares
them, and that lasts 4 leases at first, then 8, for each node by itself.

But a link that carries over a third of the usual rate cannot be shed, whatever a test shows. So let `usual_rate_` never expire for clearing a node, and pass it on in pongs, where
`LinkSigns` has a word free. A healthy job would then hold about one inquiry in all. The price is that a first measurement that came out too low hides a slow link, unless the highest is kept.
