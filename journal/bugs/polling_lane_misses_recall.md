# A lane that was polling missed a recall, and an allocation that would have fitted was refused

**How it showed.** Two nodes of a machine hold 16 MiB of surplus each, 8 MiB are spare, and 32 are asked for. With `FERRY_SPIN=1s` that was refused in five
runs of six. With the default the window is a millisecond, and the conductor's next turn may make up for it.

**Cause.** A rank rings only a lane that is asleep. One that polls, or is about to sleep, asks `Lane::has_work`, which did not know of recalls.
The earlier test missed it, since it begins with a larger allocation whose refusal has recalled everything.

**Fix.** A recall counts as work.

**Test.** `limits.InAControlGroup.SurplusGivesWayWhileLanesPoll`.
