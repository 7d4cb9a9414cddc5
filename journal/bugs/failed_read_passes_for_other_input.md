# A passing error of an input's disk barred sound newcomers, and let others in

**Found by** an independent test of [the same mistake with code](failed_read_passes_for_other_program.md).

**How it showed.** A named input could not be read for a moment, just as a rank died. If only its bytes gave errors, every later newcomer of that machine was refused, though the file had never changed.
If `stat` failed too, the file was neither compared nor watched, and a newcomer that waited for it was let in with an edited one.

**Cause.** `digest_of_file` and `data_named_by` hide errors, so an error passed for other bytes, or for no file.

**Fix.** While a file that earlier ranks have read gives errors, the start is put off, as it is for code. Heirs are started all the same, since they write nothing.

**What is left.** An error that begins between that look and the comparison, or lies beyond the first byte, still passes for a change. An unmounted disk passes for a removed input, which is not watched.

**Tests.** `stories.failed_read_passes_for_other_input` and `stories.failed_read_hides_changed_input`.

**Cost.** No rank comes back on a machine whose input stays unreadable, even if newcomers would not read it. The launcher says so, and removing the file ends that.

**A gap.** An independent test found the inputs in a named folder left out. They are now looked at too: `stories.failed_read_hides_changed_input_in_folder`.

**Attack.** An independent test reran both of its scripts, and they pass. An edited input in a named folder is still let in if its disk gives errors as the newcomer starts (3 of 3).

**Attack.** An independent test edited, touched, removed and replaced a named folder's input, while its disk gave errors or hung. Sound newcomers came back, and one with an edited input was refused. If the disk is unmounted as the newcomer starts, the input counts as missing and an edit passes, which is a known issue.
