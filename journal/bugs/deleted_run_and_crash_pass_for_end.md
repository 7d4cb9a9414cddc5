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

**Fix, in part.** Each run has an empty, hidden file beside its folder, the **witness**. It is made once, with the run, and whatever in ferry removes the run removes the witness first.
So a missing run with a witness has not ended, and the sleeper waits for its operator, as it does [if `.ferry-UID` has gone](empty_store_and_crash_pass_for_end.md).
`rm -r .ferry-UID/job-*` and `rm -r .ferry-UID/*` leave it. The next job of that name removes it.

**Why not a mark of the end.** That errs the wrong way: a machine that misses the mark waits, and can revive an ended job, as in the first attempt. After one plain cut it
would miss a mark that the next job has removed, and one that stays breaks the promise that a job removes its files. A witness that is lost only brings back this bug.

**Cost.** An empty file for each job. It stays if a killed job's folder is deleted and its name is never used again.
A machine that sleeps while its job is killed and deleted now waits until its ranks give up. `ferry drain --gone` lets it go on with its own copy, which is old if the other had gone on alone.

**What is left.** A deletion that takes hidden files too but leaves `.ferry-UID`, as `find -mindepth 1 -delete` does. And an etcd that has compacted the evidence away.

**Tests.** `stories.deleted_run_passes_for_no_end`, and `open.deleted_run_and_crash_pass_for_end` for what is left.

**Attack.** An independent test ended jobs of two and three machines while one was paused or cut off, by finalising or by SIGTERM, some while their files were being deleted. Each that reached its end in a writable folder left no witness, and its sleeper exited. But if the other machine had gone on alone, was killed, and its files were deleted, the advised `ferry drain --gone` gave an old value (3 of 3), where the sleeper used to exit. A waiting sleeper also kept the name of a job that may grow for 61 s with `FERRY_GIVE_UP=15s`, and left its witness. A namesake of the last release leaves the witness too.
