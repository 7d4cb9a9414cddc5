# Another user could have a save overwrite, empty or copy a file

**How it showed.** In a save's folder that both could write to, a link stood in the place of a manifest. A save overwrote the link's target with its own
manifest, emptied it when the disk was full, or copied it into the folder, where the other could read it.

**Cause.** New files are made with `O_EXCL`, but the manifest is written, emptied and copied later, by its name.

**Fix.** A save follows no link to a file that it writes or copies. It gives `FERRY_ERR_DISK`, or leaves that tidying to later. Reading still follows
links, and so does the way to the folder.

**Test.** `faults.Saves.FollowNoLinkInPlaceOfTheirOwnFiles`.

**Cost.** None. Such a user can still remove or replace the saves in that folder.

**Attack.** A reviewer who did not write it saved and loaded through links to the folder, chains of them and `link/..`, with a `save-N` moved behind a
link, in a copy made of links, and with links planted under four of a save's names. All worked, and no link's target was harmed. The tests of saves pass under
ThreadSanitizer. Such a user could still make a save wait, [with a named pipe](save_waits_for_named_pipe.md).
