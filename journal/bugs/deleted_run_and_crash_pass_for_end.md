# Open: a deleted run and a crash pass for the end of the job

**Found by** an independent test of [the fix for an emptied folder](empty_store_and_crash_pass_for_end.md).

**How it showed.** One of two machines slept, the other's processes were killed, and just the run's files were deleted. The sleeper had a copy of everything, and exited.

**Cause.** It inferred the end from what was missing: the run, and a listener at the other's port.

**The attempt,** in `4b640adc`. A machine that could go on alone needs word of the end. A launcher that has seen the end sends a signed **last word** to each that has not said that it has ended,
also to those that were replaced. After an abort, only its author does. The word waits for no greeting, so the kernel of a paused launcher keeps it.
It could be replayed, but it is signed for one run, and a run that has ended stays so.

| Not done | Why |
|---|---|
| Leave a mark of the end in the folder | It would stay for good for each machine that lost power |
| Keep a second file beside the run's folder, and let the end remove it | Whoever deletes the one may delete the other |

**Why it was undone.** The script passed. But an independent test showed that a plain cut loses the last word, if it includes the folder or etcd is then compacted. That machine stayed for as long as its rank ran,
where it used to exit. The advised `ferry drain --gone` then revived the ended job, and a get gave an old value. So one fault now cost a hang and a stale read, where the old bug takes three.
The change had also reversed three cases of the simulator's `AnEmptyStore`, which guarded against just that.

**Left to try.** The mark in the folder, removed by the last machine that reads it or by the next job of that name.

**Test.** `open.deleted_run_and_crash_pass_for_end`.
