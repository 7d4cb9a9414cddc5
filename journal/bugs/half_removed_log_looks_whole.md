# A log that was half removed looked whole

**How it showed.** By reading. A job that has ended removes its folder. If that was under way or had been cut short, a paused machine could still find the last batch that
it knew, and none after it. It took that for the end of the log, and so went on as a member of a job that had expelled it.

**Cause.** The files were removed in the order of the listing.

**Fix.** The batches are removed from the first. Whoever still finds its last one finds all later ones too.

**Test.** `store.FolderMeeting.RemovesItsLogFromTheStart`.

**Cost.** One more listing at the end of a job.

**Attack.** A reviewer who did not write it read the removal against each step of a machine that wakes, and woke expelled keepers on an imitated NFS. None went on.
The reading found that [a listing could fail unnoticed](failed_listing_passes_for_removal.md).
