# A task's vector took three to four times the memory of its list

**How it showed.** To [describe an accumulate by its bytes](../errors-in-tasks.md), the library made two growing lists of its rows and a copy of its terms.

**Fix.** There is one list, of the right size. Terms are copied only if rows must be joined, or make a shape.

The rank's CPU time and added memory for one call, on a busy machine, with pieces of 8 bytes:

| Accumulate | `6bee394d` | Before | After |
|---|--:|--:|--:|
| A million pieces that ascend | 50 ms, 3 MiB | 110 ms, 77 MiB | 42 ms, 17 MiB |
| The same, shuffled | 50 ms, 3 MiB | 167 ms, 85 MiB | 118 ms, 33 MiB |
| The same, with repeats | 48 ms, 3 MiB | 216 ms, 96 MiB | 125 ms, 26 MiB |
| A thousand, with repeats | 47 µs | 74 µs | 45 µs |
| Ten million rows with a remote stride of 0 | 50 ms, 3 MiB | 1,710 ms, 677 MiB | 654 ms, 231 MiB |
| Ten thousand pieces of 8 KiB that make a shape | 13 ms, 3 MiB | 75 ms, 82 MiB | 81 ms, 80 MiB |

**Test.** `AVectorOfATask.NeedsNoMoreMemoryThanItsListOfPieces`.

**Cost.** What is left is the price of letting two runs describe an accumulate differently: a sort of pieces that do not ascend, a list of rows that
overlap, and a copy of the terms of pieces that make a shape. Rows, and shapes that fit their buffer, pay none of it.
