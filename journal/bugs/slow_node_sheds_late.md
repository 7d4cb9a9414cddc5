# A node on a slow link shed late, or not at all

**How it showed.** `faults.shedding.slow_and_mended` failed once on two loaded cores: the node behind the slow link was not called slow in its 6 s.
With two such jobs on two cores, it took longer than that in 4 of 20 runs. The code at `fb4f3ef` did so in 3 of 20.

**Cause.** Traces of `Shedding` showed three.

1. A speed test counts whole messages for half a lease, and what TCP has held back after a loss arrives all at once. Tests of a link of
   40 Mbit/s gave anything from 0 to 144. One result above a third of the usual undid the earlier verdicts, and began a rest. So did a test
   that measured nothing, or during which a lane was busy.
2. A node compares its lag with that of its partners. But theirs included the lag that it caused them.
3. Logs that are stuck give no samples of lag. The partners then suspected themselves, and measured the slow node as a reference, which never
   learned how badly it had done.

**Fix.** A better result ends a series only if it lifts the series' mean above the limit. Otherwise it is passed over, like a void or busy test,
up to four times in a row. It still takes four bad results to shed. A node tells each partner its lag toward the other mirrors. And it tells
its references its own result, so that one that did far worse, and yet carried something, begins an inquiry.
Of 40 runs under the same load, none then took over 5 s.

**Test.** The simulator's `Shedding.ALuckyTestDoesNotClearASlowLink`, `TheLagThatItCausesDoesNotHideASlowNode` and
`AReferenceThatDidFarWorseTestsItself`. The fault test is unchanged.

**Cost.** Three small messages in each inquiry, and some more speed tests on a link near the limit. Speed was not measured.

**Attack.** A reviewer who did not write it ran the three fault tests on a loaded machine, mostly two at a time on two cores. `half_as_fast`
passed 89 times of 89, and its node never had more than two of the four verdicts. No node with a sound link had any. `lossy` passed 22 times of 22.
`slow_and_mended` called the node slow in all 85 runs, but once did not call it well again: [that is mended only in part](one_bad_test_delays_return.md).
