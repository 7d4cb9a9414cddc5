# A group's half-done work replaced its save if all members had been replaced

**Found by** an independent test of the core at `b208ffd2`, by reading.

**How it showed.** The two members of a group shared a node, which crashed when one part had been brought up to date. Both came back, and their first `ferry_save` gave `FERRY_OK`. With one member that survived, it was refused.

**Cause.** A newcomer leaves the failures before its life to the older members' votes. This group had none.

**Fix.** A save needs one member that has lived through the last death among them, or has been told of it. Otherwise it is refused once, as `ferry.h` always said.

The entry point's record could have owed the refusal, since it marks a group without members. But the last member can die after the record was written and before its newcomer is admitted, and the vote has no such gap.

**Cost.** A group whose members are all newcomers, such as a group of one, has its first save refused even of a segment that it has made since.

**Test.** `stories.newcomers_save_groups_half_done_work`.
