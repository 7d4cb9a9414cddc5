# `to_zarr` ignored `write_empty_chunks`, and a failed export's errors differed

**Found by.** An independent test of the Python package.

**How it showed.** Chunks of zeros got no file. And where one rank got `FileExistsError` the others got `ferry.Error`, so a handler ran on
some ranks alone.

**Cause.** The writers opened the draft without the options that are not in its metadata. Only ferry's own statuses travelled between ranks.

**Fix.** The option is passed again. An export votes on the nearest built-in class and the `errno`, and every rank raises a class that is
both that and a `ferry.Error`.

**What lost.** `DiskError` alone would break handlers of `OSError`. A callback's exceptions are the program's, and stay as they are.

**Test.** `Bindings.PythonExchange`.

**Cost.** An exception of Zarr's own class is now the cause of the one that is raised.

**Attack.** An independent test sent the errors on, as a program with mpi4py might. Their new classes [could not be
pickled](python_export_error_cannot_be_pickled.md).
