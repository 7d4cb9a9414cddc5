# Small segments used up the slack of a machine with many nodes

**How it showed.** Eight nodes were shown a control group of 1 GiB, with their true use of memory, and took segments of 1 MiB a rank until one was
refused. They got to 994 MiB, where 928 should have been the end. A pause then took them beyond the limit.

**Cause.** A node asked the kernel only once in 16 MiB, and small parts pass no other check. Eight nodes can take more than the slack that way.

**Fix.** The nodes of a machine share those 16 MiB. The same job stopped at 882 MiB. A copy that was accepted is checked as seldom as before.

**Test.** `InAControlGroup.SmallSegmentsOfManyNodesLeaveTheSlack`, in `limits`.

**Cost.** Such nodes ask the kernel more often when they allocate. Speed was not measured.

**Attack.** A reviewer who did not write it read it, and filled a shown group of 1 GiB from four and from eight nodes. They stopped at 820 to 941 MiB, with a count that lagged under load.
