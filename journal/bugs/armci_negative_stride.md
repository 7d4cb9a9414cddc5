# libarmci ended the job at a negative stride

**How it showed.** K52. A strided get with a negative stride ended the job, with a message about a wild pointer.

**Cause.** `with_levels` turned the stride into a `size_t`. ferry's own shapes have no negative strides.

**Fix.** A patch with a negative stride on either side goes row by row, in the order given, and each row is checked by itself.

**Test.** `Armci.StridesMayBeNegative`, in `mpich.armci.nodes_of_2` and its like.

**Cost.** Such a patch takes a blocking call for each row. Others are not affected.

**Attack.** A reviewer who did not write it only read the change, and found no fault.
