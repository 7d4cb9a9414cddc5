# Open: hdf5 leaves empty file

**How it showed.** On a file system with neither hard links nor RENAME_NOREPLACE, the rank that publishes a to_hdf5 dies after it has
claimed the name. The survivor raises, and an empty file has the final name.

**Cause.** rename_without_replacing (bindings/python/ferry/files.py) cannot tell a dead rank's claim from a user's file.

**Fix.** None yet. The script says what is known.

**Test.** [`open.hdf5_leaves_empty_file`](../../tests/open/hdf5_leaves_empty_file.sh), which is expected to fail.
