# A crash in `to_hdf5` left an empty file with the final name

**How it showed.** On a file system with neither hard links nor `RENAME_NOREPLACE`, the rank that gave the file its name died after it had
claimed that name. The survivor raised, and the empty claim stayed.

**Cause.** A dead rank's claim could not be told from a user's file.

**Fix.** The claim is a symbolic link to the draft. It says whose it is, and shows the whole file even if no rank is left. Where there are no
such links either, it is an empty file, and a note beside the draft says so. A survivor finishes the rename. Only if there is none does
the empty file stay there, since such a file system cannot claim a name and fill it in one step.

**Test.** `test_an_export_without_links_goes_on_after_a_rank_that_had_claimed_the_name`, in `Bindings.PythonSaves`.

**Cost.** None.

**Attack.** A reviewer who did not write it read each step at which the claiming rank may die, and found no fault. It ran only the test.
