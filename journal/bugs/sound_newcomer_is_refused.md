# Open: a sound newcomer is refused

[Declared inputs](../declared-inputs.md) have since closed all of this that is about data. The edited script is
`open.edited_script_that_nobody_ran_refuses_newcomer`.

**Found by** an independent test of three fixes, which had brought it.

**How it showed.** A killed rank did not come back after one of these, though no value depended on the change:

- An older file in a [named folder](newcomer_reads_changed_folder.md) was rewritten, which the wrapper read or only copied aside.
- The [text of `bash -c`](newcomer_runs_code_named_in_other_ways.md) rebuilt an older helper program, or named a later script that was edited.
- A named output that ranks [held with `O_RDWR`](newcomer_reads_input_opened_for_update.md) was rotated.

**Cause.** The launcher sees which files are named and opened, but not what becomes of their bytes.

**Fix.** None. Undoing those fixes would let in newcomers with other code or input, and a wrong answer is worse than a refusal.

**Test.** `open.sound_newcomer_is_refused`. It leaves out the helper program, whose cause is the later script's.

**A polled output.** A monitor polls an output in a named folder, which then passes for an input. No rank need ever open it.
That is [mended for files that the job has made](late_machine_takes_output_for_input.md), and open for those that an earlier run has left: `open.polled_output_refuses_newcomer`.
To inotify, such a file looks just like an input that the ranks read, that a monitor reads too, and that somebody then edits. So only the reader's name could settle it.

| Weighed, and not built | Why |
|---|---|
| A file that is still read once all ranks have entered is no input | Whoever else reads a true input, such as a second job, would let in a newcomer with other data. |
| Counting only what a rank holds at its entry point | Most inputs have been closed by then. |
| `fanotify` | It names another process only to a privileged one. |
| A preloaded library that reports each `open` | It misses static programs, and wrappers that clear the environment. A miss is a wrong answer. |
| Tracing a newcomer until its entry point | That breaks set-user-ID wrappers and debuggers, and misses what a daemon reads for it. |
| A lease on the file, whose breaker `/proc/locks` names | It stalls every reader, and does not follow a file that is replaced. |

**Related refusals,** each of which would need more than a launcher can see by itself: `open.late_machine_takes_named_output_for_input`, `open.late_machine_meets_built_program` and `open.rewritten_script_keeps_newcomer_out`.
