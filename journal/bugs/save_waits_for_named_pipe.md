# A named pipe in a save's folder stalled the save

**How it showed.** In a folder that another user could write to, a named pipe stood in the place of a manifest. The next save did not return.

**Cause.** Opening a pipe waits until somebody opens its other end.

**Fix.** A save's files are opened with `O_NONBLOCK`, and a pipe is rejected. The call gives `FERRY_ERR_DISK`, or leaves that tidying to later.
A file on which a file server holds a lease is still waited for.

**Test.** `faults.Saves.WaitForNoPipeInPlaceOfTheirOwnFiles`, which hangs without the fix.

**Cost.** One `fstat` for each file; not measured. Such a user can still remove or replace the saves, or stall one for as long as the kernel allows a lease.

**Attack.** A reviewer who did not write it saved and loaded on two ranks with a pipe under ten names: the folder, a `save-N`, its proofs and its parts.
Each was tried plain, held open, and behind a link. No call waited or gave a wrong value, and unless the folder itself was the pipe, the next save worked.
A load waited a second for a leased part, and then read it rightly.
