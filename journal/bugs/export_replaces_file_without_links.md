# An export could replace a user's file

**How it showed.** K16. On a file system without hard links, `to_hdf5` replaced a file that appeared between its last look
and its rename.

**Cause.** A plain rename replaces whatever has the name.

**Fix.** It renames with `RENAME_NOREPLACE`. Where the file system lacks that too, it first claims the name with `O_EXCL`.

**Test.** `test_an_export_without_links_replaces_no_file_that_comes_after_its_last_look` in `saves_test.py`.

**Cost.** On a file system with neither, a rank that dies between the claim and the rename leaves an empty file and the whole
draft, and the call raises.

**Attack.** A reviewer who did not write it only read it. No file is replaced. On a file system that has neither links nor
`RENAME_NOREPLACE`, a rank that dies between claiming the name and renaming leaves an empty file there; the call then raises,
and the draft stays.
