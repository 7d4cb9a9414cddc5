# A save holds its folder open

**The problem.** Every step of a save followed the path anew. Independent tests mounted a disk between two steps, and lost its save in two ways:
[a withdrawal deleted it](bugs/disk_mounted_during_save_loses_its_save.md), and [a commit replaced it](bugs/save_across_a_mount_is_confirmed_without_parts.md).

| Option | Verdict |
|---|---|
| Compare the identity before each step | It only narrows the window. A rank can be stopped between the comparison and the step |
| Paths below `/proc/self/fd` | The smallest change, but every message would have to be translated, and saves would need `/proc` |
| **One descriptor, and `openat` and its kin** | Chosen (`lib/saves/directory.h`) |

A rank holds a folder only once it knows that the attempt is there: the first because it has made it, and the others because they have read its identity.
If the first dies before that, nobody withdraws the attempt, and the next save removes it.

An open save does not hold its folder. That would keep a disk from being unmounted for as long as the program kept the handle, and each block's
checksum already ties it to the save.

A disk that is mounted after the commit hides the new save, as it would any file. Nothing is deleted then.

**Wrong turns.** The first version trusted `errno` after `fdopendir`, and crashed under a `malloc` that fails without setting it. The fault tests replaced
`rename`, `remove`, `mkdir`, `stat` and `open` with versions that stop or fail. Those would have gone quiet without failing, so they now replace the calls that take a descriptor.

**Attack.** An independent test read all the fixes of the saves. It killed a job that saved without a pause 50 times, while another process opened the
folder 350,000 times: no confirmed save was lost, and no opening failed or went back. It found two bugs that the fixes had brought,
[one after a new mount](bugs/outranked_save_bars_later_saves.md) and [one for survivors](bugs/survivors_cannot_replace_their_save.md), and a third where
[a job's own save had lost both small files](bugs/own_damaged_save_bars_all_later_saves.md). The guard had missed
[a load that fails at a part](bugs/save_that_failed_to_load_is_replaced.md) and [three more cases](bugs/missed_save_is_deleted_in_other_ways.md).
