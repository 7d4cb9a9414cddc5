# A `tail -f`, or a module that the job had written, kept a newcomer out

**Found by** an independent test of [the comparison of code and inputs](newcomer_runs_other_code.md), which had brought both.

**How it showed.** A newcomer was refused, and the job exited with 1, if anybody read the job's log while it started. So was one behind a wrapper that
closed descriptor 7 and then called `exec`. A job that wrote a module and imported it got no rank back.

**Cause.** Both comparisons judged by the newcomer's moment alone. inotify does not say who reads, and the disk does not say who wrote.

**Fix.** One rule for both: a job's code and inputs are what its first ranks used on their way to the first entry point. Each rank reports that point on a
socket of the launcher's, so no descriptor is inherited. A file that they got there without is no input. A module that appeared on that way is the job's own,
if all the older code is unchanged. The launcher now sees the events in order, so a follower that keeps the file open and reads after each write counts in neither case.

| What lost | Why |
|---|---|
| fanotify, which names the reader | Without privileges it names only the listener itself, and so not a wrapper's `cat`. |
| ptrace, seccomp or a preloaded library | They see the true reader, but clash with debuggers, sanitizers or containers, and a filter stays for good. |
| Leaving out modules that were missing at the start | One that somebody adds later could shadow another. |
| Adopting all code as it is at the first entry point | An edit during a slow start would pass for the job's. |

**Test.** `stories.reader_of_output_keeps_newcomer_out`, `stories.generated_module_keeps_newcomer_out` and `stories.output_keeps_no_newcomer_out`.

**Cost.** Under `--survive`, two more searches for the program's own modules, and one call of the launcher by each rank. A newcomer waits up to 0.1 s for the answer if a file has changed.

**What is left.** A machine that joins later has seen no first ranks. A `cat` of the output on it, just as its ranks start, still gets them refused, and so does a
generated module in a shared folder. A job that rewrites an older module with other text gets no rank back. In the other direction, an input that is written again during the newcomer's start,
and that the newcomer then keeps open or has opened for writing, passes for an output.

**Attack.** An independent test found that [an input that is only mapped or held open](newcomer_holds_changed_input.md) still passed for an output.
