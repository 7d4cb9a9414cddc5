# One put ended both holders

**How it showed.** Under `ulimit -v`, a program took segments of 3 MiB until it was refused. A put then ended the target's agent,
was sent again to the mirror, and ended that too.

**Cause.** Such segments begin at huge pages, and the gaps took the room that was meant for the agent's own use. The receive pool
then asked for a page, and `Heap::allocate_metadata` exited when it had none.

**Fix.** The heap never exits. Each of its three users has an answer to a refusal: the pool does without and the write is copied
once more; for the other two see [no_room_for_tables_or_gates](no_room_for_tables_or_gates.md).

**Test.** `limits.CrampedHeap.ReceivingMakesDoWhenGapsHaveTakenItsRoom`.

**Cost.** None.

**Attack.** A reviewer who did not write it filled heaps under `ulimit -v` with parts of 1 MiB, 3 MiB and just over 2 MiB,
and then with ever smaller ones, on nodes of 8 to 32 ranks. All wrote to all while a node crashed or paused. No agent ended,
and the sums were right.
