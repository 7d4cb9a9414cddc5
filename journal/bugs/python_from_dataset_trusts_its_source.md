# `from_dataset` left holes, truncated packed numbers, and refused arrays as elements

**Found by.** An independent test of the Python package.

**How it showed.** With copies that were chunked differently, 552 of 851 elements stayed zero. A source of `int16` that scales as it reads,
as netCDF does, lost its fractions. A dataset of `H5T_ARRAY` raised.

**Cause.** Each rank divided the work by its own chunks. The type was the declared one, and the source was indexed with the element's axes
too.

**Fix.** The ranks take the longest chunk that any has, along each axis. The type comes from an empty read, and a piece that does not fit it
raises, as does a masked element. The element's axes are cut after the read.

**What lost.** Refusing different chunks, since equal values deserve an answer. Probing with one element would have every rank decompress
the first chunk.

**Test.** `Bindings.PythonExchange`. Its packed source is a stand-in: netCDF4 itself was not tried.

**Cost.** One more round.

**Attack.** An independent test read the change, and ran the previous version's Python tests on it, with NumPy 1.24 and 2. It found nothing
here.
