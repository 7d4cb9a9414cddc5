# Open: three seeds of the simulator break its bounds on time

**Found by** the simulator, among 800,000 new seeds. `fbf075c8` fails each in the same way. None shows a loss or a wrong value. The causes are read from the traces.

| Seed | What happens |
|---|---|
| `SIM_DOUBT_CLOCKS=1 ferry-sim --returns --seed 790092724` | Rounds go on ending, and one rank takes from 0.1 to 0.4 s between them. It enters its next round 8 ms before the audit's time is up |
| `ferry-sim --pools --seed 1791143` | A pool lacks room while a copy is astray, and the node that should take it back has declined. `ferry_tasks_begin` waits for it in vain for 10.12 s, which is just the limit in `PassingShortage`, and more than the audit allows |
| `ferry-sim --returns --seed 790769099` | A node's lanes are stuck for 907 ms, with a `FERRY_EXPEL` of 960 ms. It is expelled 13 ms after they have come back |

**Fix.** None has been tried, and the audit allows no more than it did. They have no test but those seeds.

## Three more, at `a403c81a`

`SIM_SLOW_LINKS=1 ferry-sim --seed 410318290`, and the same with `SIM_LARGE_SHARDS=1` and `--seed 410049866`, report "rank 0 failed for another's fault". `SIM_SLOW_LINKS=1 ferry-sim --machines --seed 410825441` is alike. No memory is lost, and no value is wrong.

One node of three can send nothing for 87 to 97% of a `FERRY_EXPEL` of two or four leases, while links are slow. When the cut heals, one partner's answer comes first,
and the node expels the other, which is healthy. Probably strain had vouched for both until then, which it does for four leases, so the node never doubted its own hearing.
That would need a `FERRY_EXPEL` of about four leases or less, where the default is 30.
