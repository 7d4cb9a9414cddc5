# Two Python blocks of one rank lost each other's stores

**How it showed.** With two blocks open for writing on the same tiles, `x += 1; y += 1; x *= 2` gave a + 1, and not 2a + 4.

**Cause.** A block's catching up returned early if the segment had not changed. The other block's stores were not in the segment yet.

**Fix.** The second block is refused with `StateError`, unless both only read. [The decision](../python-blocks.md) says why they do not share an array.

**Test.** `test_a_second_block_on_the_same_bytes_is_refused_unless_both_only_read`, in `Bindings.PythonBlocks`;
`ABlockOverlapsNoOtherAccessUnlessBothOnlyRead`, in `behaviour`.
