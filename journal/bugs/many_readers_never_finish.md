# Many readers never finished

**How it showed.** With no fault, 80 ranks on five machines each got the same 2 MiB of rank 0, over links of 1 Gbit/s. For many that never
ended: rank 0's machine went on sending replies at full speed, and nearly all were thrown away.

**Cause.** Once 64 MiB of replies wait in a lane, it refuses further gets. The refusal overtakes those replies, and the stream then sent all
its gets again under new tags. So no queued reply matched, and the queue stayed full.

**Fix.** Only the refused get is sent again, and the others keep their tags. Gets have a throttle of their own, like
[writes](hot_block_floods_its_link.md), so that small ones do not fill the link with refusals instead.

**Test.** `Overload.NoGetIsAnsweredTwiceWhileOthersAreRefused` in `sim.scenarios`. The first case now sends 168 MiB for 160 MiB of gets.

**Cost.** After a refusal a stream has fewer gets on their way, until it next has none. Not measured.

**Attack.** A reviewer who did not write it ran 36 readers at 100 Mbit/s, of plain and of sealed memory. All bytes were right, and the link carried 156 MiB for 144.
With two pauses of the mirror it carried 328 MiB, and four ranks got a timeout: each change of holders still discards the replies that are on their way.
