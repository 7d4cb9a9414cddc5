# Local memory of middling size ended with `ARMCI_Finalize` (K36)

**How it showed.** Reading 16 KiB to 1 MiB from `ARMCI_Malloc_local` after `ARMCI_Finalize` crashed. Other sizes stayed.

**Cause.** Those sizes are registered buffers, which `ferry_finalize` unmapped.

**Fix.** Buffers now [outlast their job](python_buffer_after_session.md), and `ARMCI_Free_local` frees them at any time.

**Test.** The end of every job of `tests/mpi/armci_test.cpp`.

**Cost.** `ARMCI_Finalize` copies the buffers that were not freed. Not measured.

**Attack.** A reviewer who did not write it read the fix and ran the reproducer, and found nothing.
