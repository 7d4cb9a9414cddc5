# A secret that an ACL shared was accepted

**Found by** an independent test of b208ffd2. `a449618c` refused it.

**How it showed.** In a folder with a default ACL for a colleague, the manual's own command made a secret that the colleague could read, and the job started.
The meeting folder had the same hole, if it had the set-group-ID bit.

**Cause.** The group's bits were forgiven if the group was the user's own. In a file with an ACL they are the mask of all whom it names.

**Fix.** They are forgiven only without an ACL, in the one function that both checks use. The entries are not read, so an ACL that names nobody else is refused too
if its mask grants anything. The manual and the message now use `install -m600`, since a default ACL overrides the umask.

**Test.** `stories.secret_that_an_acl_shares_is_accepted`.

**Cost.** Such secrets must be made anew. ACLs of NFSv4 and SMB that the mode does not show are not seen, and were not tried.
