# A buffer that was read after its job crashed the rank

**How it showed.** An array from `ferry.buffer()` was used after `with ferry.session():`, and the rank died of `SIGSEGV`. In a later job
the same address could be another buffer's.

**Cause.** `ferry_finalize` unmapped every buffer.

**Fix.** It now puts private pages with the same bytes in the place of each. `ferry_buffer_free` frees those too, with or without a job.

**Test.** `Lifetime.ABufferOutlastsItsJob`; `test_arrays_keep_their_values_after_their_job`, in `Bindings.PythonCommunicator`.

**Cost.** `ferry_finalize` copies the buffers that were not freed, and no longer frees them. Speed was not measured.

**Attack.** A reviewer who did not write it used a buffer of one job as the source of a put and the target of a get in the next, and freed
it there. Nothing broke.
