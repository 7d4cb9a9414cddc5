# A signal could leave a Python block open, or hang a pool

**How it showed.** Alarms at random moments raised `KeyboardInterrupt` in a loop over a pool, and the program looped again. Now and then the pool's end
waited for ever. In a loop of blocks, an access stayed open with its stores unsent, and so could a mutex of `locked()`.

**Cause.** The pool counted the threads that were asking for a task, and an exception between the count and its `try` left it one too high. A block
and a lock were ended in a `finally`, which is cut short if the exception comes as it begins.

**Fix.** The pool keeps those threads by name, and a loop that is left takes its own out. A block and a lock are ended in two nested `finally` clauses,
of which the second does nothing if the first has finished. Two interruptions within microseconds could still cut both short.

**Test.** `test_a_block_that_was_interrupted_anywhere_has_ended` and `test_a_loop_that_was_interrupted_anywhere_can_be_run_again`, in `Bindings.Python`.
With real signals, 1,492 pools and 12,000 blocks were interrupted without harm.

**Cost.** Not measured.

**Attack.** A reviewer who did not write it interrupted the pool's end itself, which [forgot the pool](python_interrupt_forgets_pool.md), and then
ran pools and blocks under real alarms. By reading: a signal in the few bytecodes of `contextlib` around a block leaves it to be ended when the
exception is dropped.
