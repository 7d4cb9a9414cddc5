# An allocation was refused while a neighbour was still giving its surplus back

**How it showed.** `limits.InAControlGroup.SurplusGivesWayWhileLanesPoll` failed on loaded machines: in 2 runs of 12, four at a time on four busy cores.

**Cause.** A node knows only its own surplus. A rank that lacked room recalled that, slept for 200 ms, and refused unless the machine had gained 8 MiB.
So the ranks and the lane of the machine's other node had 200 ms to run. The test was right: a program got `FERRY_ERR_NO_MEMORY` for memory that fits.

With that mended, 10 runs of 144 still failed, twelve at a time. The heap takes up to 16 MiB between two questions to the kernel, and so refused a step of 4 MiB while 14 MiB were spare.
The last steps of an allocation that had been admitted were thus refused. On an idle machine the test's picture of the control group lags behind, and hid that.

**Fix.** A step that fits is taken, and the kernel is then asked before every further one. And after a refused try, each rank waits until its own node's recall is over, for at most a timeout. If any node then has less surplus than before the try, all try once more.
That uses the round and the flag that `PassingShortage` had already, and no clock decides.

**What lost.** A longer sleep, which every true refusal would pay and a slower machine would outlast. Trying for as long as surplus shrinks: other threads may borrow it again, without end.

**Cost.** A true refusal takes two tries if there was surplus.
