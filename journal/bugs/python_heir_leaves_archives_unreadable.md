# What a Python heir copied into an open archive was lost

**Found** by an independent test of the clients. The release has no heirs.

**How it showed.** An heir wrote to a ZIP file, a shelf, a streamed tar file or SciPy's netCDF file whose `with` block spanned its exit. None could be read.

**Cause.** An heir exits inside the library, so no `with` block ends. It finished only objects of `io.IOBase`, and these four keep their index or data until they are closed.

**Fix.** It closes those too, in an order that lets archives and compressors lie in each other. They are named one by one, since closing any object at all
may publish half-done work. So another library's file that behaves like them must still be closed by the program, and the manual says so.

**Test.** `stories.python_heir_closes_archives`. **Cost.** None outside an heir's exit.

**Attack.** An independent test put a tar stream and a ZIP file into a compressor. They have no name, so they passed for pipes, and were closed after it.
They are now judged by the file under them too: `stories.python_heir_cuts_archive_in_compressor`.
