# A long put could tear a misaligned element

**How it showed.** A tester who attacked [the misaligned accumulates](armci_misaligned_accumulate_undoes_put.md) found it. One rank put
320,000 bytes of doubles at offset 4, while another added 1 to the double at offset 262,140. It was left as 2.0000000000000018 after a
put of 1. Global Arrays aligns its elements, so it takes a program on ARMCI itself.

**Cause.** A row of more than 256 KiB is cut at aligned offsets, and each piece is stored by itself. Another write can come between the
halves of an element that lies across a cut.

**First attempts.** [The fix](#the-fix-stretches) came later. A put has no type, so it cannot know where elements begin. We tried two other cuts, as wrappers around `ARMCI_Put`.
Each kept that double whole, but tore an aligned one, which [the model](../../docs/model.md#order) promises to keep whole:

| Way | Puts that left an aligned double torn |
|---|---|
| Cut at even steps from the row's start | 20,491 of 284,076 |
| The same, and let pieces overlap by 16 bytes | 25,705 of 350,339 |

What is left is for the target to keep the stripes at a cut until the next piece comes. That changes the protocol, and a writer that
stalls there would hold up the others. It was not built.

**Tests.** [`stories.long_transfer_tears_misaligned_element`](../../tests/stories/long_transfer_tears_misaligned_element.sh) showed it.
[`stories.long_put_keeps_aligned_elements`](../../tests/stories/long_put_keeps_aligned_elements.sh) holds a fix to the aligned elements.

**A second look,** by a tester who wrote neither. The second script can see a tear: moved by 4 bytes onto the cut, its double was torn by 6,241 of 479,153
puts. It tries no long get. But the argument shows only that no other *cut* helps. Holding the stripes at a cut until the next piece has come is a
fix, and so is gathering a row at its target before storing it. The first lets a stalled writer hold up others, and the second takes memory as long as
the row. So this bound is a choice, and no proof.

**A second attempt: no cut in shared memory.** A rank took all stripes of the row, and copied it as one piece.

| Job | Puts | Gets |
|---|---|---|
| One node | None torn in 80,212 rounds; before, torn in the second | None in 71,170 |
| Two nodes, the rank's own mirrored memory | Torn in round 175 | None in 32,796 |

A logged write needs an op, and so does any transfer to another node. It was dropped: it mends one path of three, so that a program
would be right on one node and wrong on two, and every long put would hold all of a shard's stripes for as long as it copies.

**Why the cheaper ways fail.** Between two steps of a put there is a place with new bytes on one side and old ones on the other. Only
an operation that straddles it matters, but one may come at any time.

- *It waits for the next piece.* A row may be longer than the bounce buffers, so that piece needs the writer to run. A paused rank
  would hold up healthy mirrored memory, even one that only reads. The wait would also have to outlast a failover.
- *It moves the cut to its own end,* from spare bytes that each piece brings along. The next one moves it again, so no number of
  spare bytes is enough.
- *A get overlaps its pieces, and reads again where they differ.* That never ends beside a busy writer.

**What would work** is a copy of the row at its target. The pieces go into a hidden segment of the same shard, which mirrors and
repairs carry like any other. One new verb copies the row from there under all stripes, and a get does the reverse. That needs room
at the target, an owner for that room when a rank dies, and a lane that may take one long turn. Gets would become writes, and wait for
a repair. Since a row that begins aligned can hold misaligned elements too, all long transfers would pay. It has not been built.

**Attack.** An independent reader went through the second attempt, and built nothing. It was a real one, and was rightly dropped, since it
left the paths between nodes torn. The cases against the cheaper ways hold. But the copy at the target is a fix that is left to try, so
this is an open bug, and not an impossible one.

## The fix: stretches

Where elements may begin at any byte, any two neighbouring bytes may belong to one. So a transfer keeps every element whole only if all of
it takes effect at one moment. Either others wait for its last piece, or somebody keeps the whole row. We keep it, in the target's agent.

- **A put or a fill** travels in the same pieces as before, each with the name of its *stretch* of up to 64 MiB. Both copies keep the pieces
  aside (`GatheredRows`), and store them all with the last, under all their stripes. They are ordinary writes of the stream and the log, and a
  repair sends those that are kept. So failovers needed nothing new, and a writer that stalls holds up nobody. A dead rank's pieces go at its cut-off.
- **A get** lets each piece run 16 bytes into the next. If the two agree there, every element is whole in one of them. If not, the rank asks
  again, and the primary answers from one copy of the stretch (`RowSnapshots`). The comparison makes the get right, and the copy only makes it end.
  So a copy may be lost in a failover. Where there is no room for one and the row keeps changing, the get gives `FERRY_ERR_UNREACHABLE`.
- **In shared memory without a log,** the rank takes all stripes and does not cut, as in the second attempt.

The hidden segment lost: it needs a slot for each writer, and makes writes of gets.

**Tests.** The story races puts, fills and gets on each path. In the simulator a third of the mixed load's plain puts go as stretches, cut at any byte,
with pauses between the pieces. Its history judges each as one operation, through crashes, repairs and moves.

**Cost.** Only rows of over 256 KiB with an end off a multiple of 8 pay, which includes floats at odd indices. Such a put is copied once more by each holder, and goes through
the agent even to the node's own mirrored memory. Such a get is complete when it returns, even with a request. A mirror whose machine has no room left for
more than a shard's quota of pieces gives up its copy, and is repaired. At a load of 180, such a put of 4 MiB to another node took 7.0, 6.5 and 6.3 ms, against 3.9, 5.2 and 3.3 at `9c759a98`.
A get took 1.7, 1.8 and 1.8, against 1.8, 1.8 and 3.2.

## Still open

- **A row whose ends are both aligned** is cut as before, so a misaligned element inside it can tear:
  [`open.aligned_row_tears_packed_element`](../../tests/open/aligned_row_tears_packed_element.sh). `OddRow::of` alone decides that. To send all rows
  this way, the get's comparison must first move into its request, or no large get would overlap any work.
- **A put is cut at 64 MiB, and wherever its primary has no room.** The first bounds a lane's turn. The second comes after the write was accepted, so
  it cannot be refused any more. [`open.full_target_tears_odd_row`](../../tests/open/full_target_tears_odd_row.sh) shows the second.

**Attack.** An independent test compared 60,000 random puts, fills, signals, vectors, accesses and gets of odd rows with a model, in two threads a rank. It ran on one to four nodes,
through pauses, timeouts and a crash, and found no wrong byte. It did find [a put that never ended, and a get that always failed](odd_rows_outgrow_quota.md). It tried no pools or phases.

**An attempt at aligned rows.** With `OddRow::of` true of every row, `open.aligned_row_tears_packed_element` passed. But every get of over 256 KiB then waits for its bytes, even with a request, so
none overlaps any work. And any of them can [fail beside busy writers](odd_row_without_copy_cannot_be_read.md). In one run of `ferry bench bandwidth` on a busy machine, a tile's put fell from 2,810 to 720 MB/s
on the rank's own node, and from 1,320 to 600 to another. That harms every program with aligned elements, so it was dropped.
