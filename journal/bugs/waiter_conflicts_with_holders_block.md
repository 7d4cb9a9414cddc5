# A waiter for a mutex gave the holder's block a conflict

**Found by** an independent test of [the marks on mutexes](../marks-on-mutexes.md). No release had it.

**How it showed.** A record kept its mutex in its first word, and ranks opened the whole record under that mutex. A block raised `Conflict`
and lost its stores whenever another rank had waited for 8 ms.

**Cause.** The waiter's mark changes the word, and a block took any changed byte for another rank's write.

**Fix.** A block takes over the marks that it finds on held mutexes. If the primary refuses a piece that has such a mutex, the block compares
that piece itself, and puts it again if only marks differ. So it also keeps the mark for the unlock to find.

| Option, weighed by argument | Against |
|---|---|
| Leave out the words of the mutexes that this rank holds | A piece would no longer be put in one step. And another rank may hold the mutex on this one's behalf |
| Ignore the three bits in every word that begins like a mutex | One word in 32 does, so a real write to bytes or hashes would be undone in silence |
| Let the primary's checksum skip marks | Every block would pay for a search |
| **Ignore them only where the segment's tag and the rank fit too** | A refused piece costs a get and a second put |

**Test.** `Bindings.PythonBlocks`: `test_a_waiter_for_a_mutex_in_the_block_is_no_writer`, and `test_data_that_looks_like_a_mutex_has_no_mark` for the other side.

**Cost.** None until bytes differ. The mark may appear in the block's array.
