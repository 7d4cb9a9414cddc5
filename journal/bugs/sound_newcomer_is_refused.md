# Open: a sound newcomer is refused

**Found by** an independent test of three fixes, which had brought it.

**How it showed.** A killed rank did not come back after one of these, though no value depended on the change:

- An older file in a [named folder](newcomer_reads_changed_folder.md) was rewritten, which the wrapper read or only copied aside.
- The [text of `bash -c`](newcomer_runs_code_named_in_other_ways.md) rebuilt an older helper program, or named a later script that was edited.
- A named output that ranks [held with `O_RDWR`](newcomer_reads_input_opened_for_update.md) was rotated.

**Cause.** The launcher sees which files are named and opened, but not what becomes of their bytes.

**Fix.** None. Undoing those fixes would let in newcomers with other code or input, and a wrong answer is worse than a refusal.

**Test.** `open.sound_newcomer_is_refused`. It leaves out the helper program, whose cause is the later script's.
