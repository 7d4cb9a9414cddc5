# A statement in a Python block raised `Unreachable` when it was half done

**How it showed.** `tile[:1] += 1` catches up three times, and adds after the first. If the part fell silent in between, the statement raised
`Unreachable`, which says that it is safe to repeat. The sum had been made all the same, and a program that repeated it counted it twice.

**Cause.** The [fix that has a block catch up on each use](python_block_misses_write_behind_message.md) passed on the refusal of a get that
the program had not made.

**Fix.** A use always waits, as it already did in `local_tiles()` and in a pool, and as the catching up after a collective does.

**Test.** `test_a_store_waits_until_it_has_caught_up`, in `Bindings.Python`. It replaces `test_a_store_that_cannot_catch_up_is_refused`, which
demanded the refusal. Like that one, it fails if a store goes ahead on old values.

**Cost.** Inside `access(write=True)`, a silent part is waited for until `FERRY_GIVE_UP`.

**Attack.** A reviewer who did not write it took the wait out, and the new test still passed: the statement's next catching up made up for the
one that was refused. The refusals now outlast them all, and it fails. By reading, only `GaveUp` and a signal can still cut a statement short, and neither
says that it is safe to repeat.
