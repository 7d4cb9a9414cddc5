# A signal at a Python pool's end hid its failure, or left it open

**How it showed.** A signal's handler raised while the pool was ending, and the program ran the loop again. That ended at once and without
a word, even if tasks had never been run. If the end had been waiting out a silence, the library still had the pool, and the ranks' later
collectives did not match. A signal that came while a block caught up after a collective still hid that collective's `Inexact`.

**Cause.** The pool dropped its handle before the end. `TaskError` was not among the [statuses that are kept](python_interrupt_hides_warning.md),
and none was kept once the call had returned, though catching up may take as long as a pause.

**Fix.** The pool keeps its handle for as long as the library has it, so the next loop or collective ends it. A `TaskError` that nobody has heard is
raised by the next loop, fence or collective, and has the next save refused. A status is also kept if the catching up is interrupted.

**Test.** `test_an_interruption_hides_no_unfinished_pool` and `test_an_interruption_while_a_block_catches_up_hides_no_inexact_sum`, in
`Bindings.Python`; `test_a_pool_whose_end_was_interrupted_in_a_silence_ends_later`, in `Bindings.PythonSilence`.

**Cost.** One more local call at a pool's end.

**Attack.** A reviewer who did not write it interrupted one rank and not all, and went on with several kinds of collective. Those of
several steps were [cut in half](python_late_task_error_splits_collective.md).
