# A forked child shared the rank's buffers

**How it showed.** A tester of the clients found it. An array from `ferry.buffer()` was handed to a `multiprocessing.Process`. The
child saw the rank's next get, read zeros once the rank had dropped the array, and changed the rank's data with its stores.

**Cause.** A buffer is a shared mapping of the node's memory, which a fork does not copy. That holds for `ferry_buffer_alloc` and
`ARMCI_Malloc_local` too.

**Fix.** The rank copies its buffers just before a fork, and the child moves the copies over them (`lib/node/buffers.cpp`). If there is
no memory for a copy, the child loses access to that buffer, and so crashes if it touches it. The fork itself goes on.

**Test.** `Lifetime.AForkedChildHasItsOwnBuffers` failed before. The case without memory has no test.

**Cost.** Each fork copies the live buffers, which are 512 MiB at most. `vfork`, `posix_spawn` and `system` do not.
