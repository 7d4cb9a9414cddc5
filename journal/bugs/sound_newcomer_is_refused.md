# Open: a sound newcomer is refused

**Found by** an independent test of three fixes, which had brought it.

**How it showed.** A killed rank did not come back after one of these, though no value depended on the change:

- An older file in a [named folder](newcomer_reads_changed_folder.md) was rewritten, which the wrapper read or only copied aside.
- The [text of `bash -c`](newcomer_runs_code_named_in_other_ways.md) rebuilt an older helper program, or named a later script that was edited.
- A named output that ranks [held with `O_RDWR`](newcomer_reads_input_opened_for_update.md) was rotated.

**Cause.** The launcher sees which files are named and opened, but not what becomes of their bytes.

**Fix.** None. Undoing those fixes would let in newcomers with other code or input, and a wrong answer is worse than a refusal.

**Test.** `open.sound_newcomer_is_refused`. It leaves out the helper program, whose cause is the later script's.

**A commoner case.** The check of histories met it in 8 of 11 seeds of `arrivals`. Its monitor polls an output in a named folder, which then passes for an input: `open.polled_output_refuses_newcomer`.
No rank need ever open the file. To try: count only what a rank's own processes have opened, or else undo `030dbe09`.
