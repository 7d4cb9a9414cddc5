# Tiles that take their own room, and small arrays that are cheap

**Problem.** Every tile had the room of a whole one. Benzene's amplitudes, 21 x 21 x 93 x 93 in tiles of 20 x 20 x 40 x 40, took
176 MiB for 29. Tiles could not follow shells or representations, and symmetry saved nothing. They take 29 MiB now.

## Where a tile lies

| Option | Why not, or why |
|---|---|
| Even out the edges, 11 + 10 for 20 + 1 | A program chooses its tiles to match its tasks. |
| Deal all tiles out in turn | The eight tiles that one row of the ladder sums over would lie on eight ranks. Irregular sizes would also load ranks unevenly. |
| Runs of equal weight for all arrays | Regular arrays would lose the spreading of a hot row over all ranks. |
| **In turn if regular, and otherwise runs** | Both need one table, of 12 bytes a tile on each rank. |

Only the last was built. Equal tiles need no table. Nor does a regular array of over 2^24 tiles get one, since it worked before and
must not be refused; it stays padded, which is also how the saves of both earlier formats are read. The first version forgot that for
format 1, and the stored save caught it. Python's part of a save has a new mark, so that the released version refuses a new save
where it would have read the wrong bytes.

## Writing to an absent tile

Dropping the value is what a chemist often means, and is a silent loss when the pattern is mistaken. Refusing every write makes
`a[...] = x` useless. So zeros are taken, and anything else is refused before the first element changes. A collective looks first, and
only where its source has a tile. Rounding noise is refused too, since no threshold suits everybody.

`t / d` with both lacking a tile is NaN in NumPy, which would make the result eight times as large and all wrong. So there, and in
products, an absent tile is an exact zero.

## Small arrays

`a + b` was six collectives: two agreements, the vote on unused arrays, a free, an allocation and the end. It is two. The vote travels
with one agreement, and may also find that an unreachable array has the very layout that is wanted. A result overwrites every element,
so it takes that memory as it is. A sealed array is never reused, nor one whose owners have changed, nor one that a newcomer has not seen made.
One element is read with a single blocking get.

Microseconds for 64 x 64 on 4 nodes of 2 ranks, as medians in three runs by turns. The host of the virtual EPYC was busy in the last two.

| | `9243b656` | `4dcd29c6` |
|---|--:|--:|
| One reduction, for scale | 296, 1,692, 694 | 256, 797, 378 |
| `a + b` | 4,089, 17,023, 10,155 | 1,476, 5,395, 1,916 |
| `a += b` | 5,469, 15,346, 15,464 | 2,651, 8,249, 4,259 |
| `a @ b` | 5,430, 6,025, 12,108 | 3,422, 5,856, 4,358 |
| `a[0, 0]` | 62, 99, 79 | 13, 11, 7 |
| `a[0, 0] = 1` | 83, 118, 126 | 82, 74, 55 |

What is left of `a + b` is its two reductions, and Python's part of two gets and a put. Writing one element has no short way yet.
`c = 2 * a + b` in a loop still allocates once, because only one unreachable array is kept: the others are promised to be freed.
