# Open: a long collective keeps 4 MiB for each rank

**Found by** a review.

**How it shows.** A node may take 300 MiB, and one of its four ranks can allocate 294 alone. After one long allreduce it cannot, not even once the other three have died.

**Cause.** Each rank gives itself a part in a hidden segment (`lib/collectives/scratch.h`). Only that rank gives it up, in an allocation in which it takes part.

**Why it stays.** Other ranks read the part in place, and the agent does not know when. So a recall needs a handshake, like that of the further bounce buffers. No fix was tried.

**Test.** `open.long_collective_keeps_its_room`.
