# Fortran gave a pointer that reached beyond its part

**How it showed.** `ferry_pointer(at, count, values)` gave `FERRY_OK` and an array of `count` elements, however small the part. Stores to its end
landed in other memory, and `-fcheck=bounds` could not see it. A fill of 2⁶² + 1 integers set one, and gave `FERRY_OK`.

**Cause.** C's `ferry_pointer` takes no length, and the module checked none. It also multiplied counts by the element's size unchecked.

**Fix.** The last byte is checked too. A count that overflows becomes a size that the library refuses, in fills, accesses and buffers.

**Test.** `direct_access`, in `Bindings.Fortran`.

**Cost.** A second call for each pointer. Not measured.

**Attack.** A reviewer who did not write it only read it, for counts that are negative, zero or huge, and for a pointer one byte too long. Nothing came of it.
Another ran a pointer, a fill and an access of 16-byte elements with 10 counts at 5 offsets, and a buffer with each count. None out of range was accepted.
