# A test of the crew held a thread that still had its job

**Found** by a full run of the tests beside other load. `Crew.AThreadThatPollsStandsInForOneThatHasLostItsCore` waited for 90 s under ThreadSanitizer.

**Cause.** The test's set-up, and not the crew. It stops a thread once that counts itself as asleep. A thread does that just before it lets go of its job, and nobody can stand in for one that is stopped between the two.

**Fix.** The set-up also waits until the thread blocks in `pselect`. No limit or assertion has changed.

**Test.** With a nap of 100 ms put into that gap, the old set-up hung, and the new one passed.

**Attack.** An independent reading found the test as strict as before: the set-up only gains a wait, and no limit or assertion has changed. The crew's seven tests passed twice at a load of about 100.
