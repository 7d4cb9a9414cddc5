# Built at -O2, a packed get tore a word that was being stored

**Found by** an independent test of b208ffd2.

**How it showed.** A rank stored two values in turn through `ferry_pointer`, in a segment with a quantum. Gets from another node gave words with bytes of both.
A release build did not show it.

**Cause.** The packer is given the live bytes. It read a group that does not pack, and a short last row, with `std::ranges::copy`. GCC 12 makes that a loop over bytes, unless it vectorises it.

**Fix.** No copy out of exposed memory is left to the compiler. The packer uses `load_units`, and its kernels load each vector once, as a volatile.
`copy_bytes` calls the C library through a volatile pointer, since at `-Os` a `memcpy` becomes a string instruction over bytes. Replies that must wait, gets within a node and
rows under a stalled write now go through it. The undoing of a dead rank's write had the same loop over bytes, and uses `store_once`.

**Test.** `packing.loads.O1`, `O2` and `Os` compile the packer at those levels, and store words after each of its instructions.

Our first fix called `memmove` for a group. The test failed that too: for some KiB the C library uses a string instruction, which single steps take byte by byte.

**What is still trusted,** outside the packer: that the C library and the kernel keep words whole when both sides are aligned.

**Cost.** None that a loaded machine shows. `packing_speed` staged 64 KiB in 6.8, 2.7 and 2.5 µs before, and in 6.2, 3.3 and 2.7 µs after, with the three instruction sets. Its unchanged columns varied as much.
