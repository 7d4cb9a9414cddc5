# Another user could have `--pid-file` overwrite a file

**How it showed.** In a folder that both could write to, a link in the place of the pid file's draft made ferry overwrite its target.

**Cause.** The draft's name is no secret, and it was opened like any file.

**Fix.** Whatever has that name is removed, and the draft is made with `O_EXCL`, which follows no link.

**Test.** `Run.FollowsNoLinkInPlaceOfThePidFilesDraft`.

**Cost.** None. Such a user can still keep the pid file from being renewed, and ferry then warns.

**Attack.** A reviewer who did not write it ran the reproducer, and read the other places that make files. They use `O_EXCL`, or a folder
that only the owner can enter. Nothing broke.
