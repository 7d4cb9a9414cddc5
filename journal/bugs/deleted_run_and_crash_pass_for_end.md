# Open: a deleted run and a crash pass for the end of the job

**Found by** an independent test of [the fix for an emptied folder](empty_store_and_crash_pass_for_end.md).

**How it showed.** One of two machines slept, the other's processes were killed, and just the run's files were deleted. The sleeper had a copy of everything, and exited.

**Cause.** It inferred the end from what was missing: the run, and a listener at the other's port.

**The first attempt,** in `4b640adc`. A machine that could go on alone needs word of the end. A launcher that has seen the end sends a signed **last word** to each that has not said that it has ended,
also to those that were replaced. After an abort, only its author does. The word waits for no greeting, so the kernel of a paused launcher keeps it.
It could be replayed, but it is signed for one run, and a run that has ended stays so.

| Not done | Why |
|---|---|
| Leave a mark of the end in the folder | It would stay for good for each machine that lost power |

**Why it was undone.** The script passed. But an independent test showed that a plain cut loses the last word, if it includes the folder or etcd is then compacted. That machine stayed for as long as its rank ran,
where it used to exit. The advised `ferry drain --gone` then revived the ended job, and a get gave an old value. So one fault now cost a hang and a stale read, where the old bug takes three.
The change had also reversed three cases of the simulator's `AnEmptyStore`, which guarded against just that.

**The second attempt,** in `789962eb`. Each run had an empty, hidden file beside its folder, the **witness**. It was made once, with the run, and whatever in ferry removed the run removed the witness first.
So a missing run with a witness had not ended, and the sleeper waited for its operator, as it does [if `.ferry-UID` has gone](empty_store_and_crash_pass_for_end.md).
`rm -r .ferry-UID/*` leaves such a file, and the next job of that name removed it. The script passed, and a machine that was cut off through an end or an abort still exited.

**Why that was undone too.** The witness says that the job has not ended, but not that it has not gone on. An independent test let the other machine expel the sleeper and fence a put before it was killed and its leftovers deleted.
The sleeper used to exit. Now it advised `ferry drain --gone`, and a get then gave the value from before the put. It did so too after a job that had finalized while `.ferry-UID` could not be written, once its leftovers were deleted.
`stories.deleted_run_revives_no_overtaken_copy` guards against the first.
A waiting sleeper also kept the name of a job that may grow for 61 s with `FERRY_GIVE_UP=15s`, and left its witness, as did a namesake of the last release.
If all of `.ferry-UID` is deleted in that story, the sleeper waits with or without a witness, and the same order gave the same old value.
That has [a page of its own](deleted_folder_revives_overtaken_copy.md).

**A mark of the end** was not built, since it has that flaw as well: a killed job leaves none. And after one plain cut a machine would miss a mark that the next job has removed, and wait as in the first attempt.

**Left to try.** A witness that is removed before any event that moves memory or expels a node can count. That puts a step into each append, and helps only a job that has had no failover.

**Test.** `open.deleted_run_and_crash_pass_for_end`.
