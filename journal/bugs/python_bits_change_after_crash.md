# Contractions and sums gave other bits after a crash

**Found by.** An independent test of the Python package.

**How it showed.** The same `einsum` of the same arrays differed once a rank had died.

**Cause.** Hidden arrays were tiled for the survivors, and partial sums were grouped by who held the tiles. `a.sum()` did the latter too.

**Fix.** Sums are grouped as a whole job would hold the tiles. A contraction's default tiles follow the size of the job.

**What lost.** A partial sum for each tile needs a reduction as long as the number of tiles. Planning with a whole job's tiles while storing
by the survivors' would change the bits of the next product.

**Test.** `stories.python_bits_outlast_crash`.

**Cost.** After a crash, some survivors hold two tiles of a result, and the sum of an array of many tiles that was made since reads some
from other ranks.

**Attack.** An independent test read the change, and ran the previous version's Python tests on it, with NumPy 1.24 and 2. It found nothing
here.
