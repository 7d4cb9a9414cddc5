# A segment had no parts after its job

**How it showed.** After the `with ferry.session():` block, or in a forked child, `sum(part.get() for part in segment)` was 0. `segment[0]` raised.

**Cause.** The loop ran over `ferry.size()` ranks, which is 0 outside a job.

**Fix.** It raises `StateError` there.

**Test.** `test_a_segment_of_an_earlier_job_does_not_pass_for_empty`, in `Bindings.PythonCommunicator`.

**Cost.** None.

**Attack.** A reviewer who did not write it only read it, and found nothing.
