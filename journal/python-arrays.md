# One array over all ranks, in Python

**Problem.** Python programs need no MPI, so they are the ones that can outlive a crash. But a segment is one array for
each rank, and every program had to work out who owns an element.

**Reading gives a copy.** NumPy's basic indexing gives views, and so does a segment's. But a lazy view is what made
`segment[1][0, 0] == 1.0` false. A global array follows h5py and Zarr instead: `a[index]` reads at once. In those two,
`a[0][1] = x` changes only the copy. Here it did too, until the copy [became read-only](python-arithmetic.md).

**Tiles of one shape, dealt out in turn.** Global Arrays gives each rank one block and a table of boundaries. Equal tiles
need no table, cover that case, and also let a program choose tiles that match its tasks. Tiles at the edges waste room.

**No recovery code.** The array layer repeats what timed out, and takes failed ranks as news rather than as an error.
Otherwise a write across four owners could time out after two, and be neither done nor safe to repeat. So it gives up the
timeout of the fifth promise for the rule of the collectives: it waits until the node is back or expelled. Segments keep
the timeout.

**The shape was in the segment,** until a save could hold state of its own. Each part began with a page of text that described the array. A separate file beside a
save could not be replaced in the same step as the save.

**pip.** The usual build backends are downloaded at each installation, which the machines of a cluster often cannot do.
So a backend of 70 lines runs CMake and packs the result. Its first run found that the Fortran module had only ever been
built with Ninja: Make cannot see through the macro that named its parts.

**A real method.** `examples/hartree_fock.py` gives Psi4's energy of water to all ten printed decimals, in cc-pVDZ and
cc-pVTZ, and a test kills a node under the former. Its sums pack worse than Halcyon's. We replayed the cc-pVTZ run's
accumulates into the Fock matrix, which average 1 KB, between two nodes: with `FERRY_PACK=on` they took 1.44 times fewer
bytes than with `off`, headers included. Its quantum of 2^-44 is fine, and a water molecule has few small integrals.
