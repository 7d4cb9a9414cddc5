# Open: two seeds of the simulator run out of time

**Found by** the simulator, on new seeds. `fbf075c8` fails both in the same way. Neither shows a loss or a wrong value. The causes are read from the traces.

| Seed | What happens |
|---|---|
| `SIM_DOUBT_CLOCKS=1 ferry-sim --returns --seed 790092724` | Rounds go on ending, and one rank takes from 0.1 to 0.4 s between them. It enters its next round 8 ms before the audit's time is up |
| `ferry-sim --pools --seed 1791143` | A pool lacks room while a copy is astray, and the node that should take it back has declined. `ferry_tasks_begin` waits for it in vain for 10.12 s, which is just the limit in `PassingShortage`, and more than the audit allows |

**Fix.** None has been tried, and the audit allows no more than it did. They have no test but those seeds.
