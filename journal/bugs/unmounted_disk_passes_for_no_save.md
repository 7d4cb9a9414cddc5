# Open: a disk that is not mounted passes for no save

**How it showed.** An independent test of the saves ran a whole job while its disk was not mounted. It began from nothing, and saved on the bare mount
point. The disk later hid that save. The old one was unharmed.

**Cause.** An empty mount point looks like any empty folder.

**Fix.** None yet, and nothing was built. To refuse a path whose parent is missing would stop the first run of programs that follow `ferry.h`, which
says that the folder is made. A note in the user's home of where each save was mounted could tell, but it is hidden state, is not shared between
machines, and would refuse a path whose disk has been retired.

**Test.** `open.unmounted_disk_passes_for_no_save`.

**Cost.** None.
