# An export succeeded without its dataset, or at another rank's path

**Found by** an independent test.

| How it showed | Cause | Fix |
|---|---|---|
| `to_hdf5(a, path, a.name)` with no name published an empty file | h5py makes an anonymous dataset of `None`, which HDF5 deletes | Anything but a string is refused |
| Ranks passed different paths or options, and all were told of success. Only one file was written | The ranks agreed only on the array and the dataset's name | They agree on the path as it was given, and on each option's text, without addresses |

**Test.** `Bindings.PythonDatasets`. **Cost.** None.
