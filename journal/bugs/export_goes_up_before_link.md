# An export to `link/../x` went to another folder

**How it showed.** `to_hdf5` and `to_zarr` made `x` beside the link. The same path then led a reader to nothing, or to an older file.

**Cause.** `os.path.abspath` drops `link/..` without looking at the link.

**Fix.** The folder's links are resolved first. The last name is not, so a link in its place is still refused.

**Test.** `test_an_export_follows_a_link_before_it_goes_up` in `Bindings.PythonSaves`.

**Cost.** None.

**Attack.** A reviewer who did not write it exported to 23 kinds of path, before and after the fix. Only `link/../x` goes elsewhere, and nothing that worked fails.
`to_zarr` now makes the missing folder that a link on the way names, where it raised.
