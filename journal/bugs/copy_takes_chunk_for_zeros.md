# A chunk of equal bytes passed for zeros

**How it showed.** A new mirror got zeros in place of fenced data, while a rank stored into a neighbouring word in a write access.

**Cause.** The test for zeros read the first byte, and then compared each with the next. A store in between made any run of equal bytes
pass.

**Fix.** Each byte is compared with a constant. A chunk is also copied before it is packed.

**Test.** `Zeros.AStoreIntoOneWordHidesNoOther`, which makes the store at a page fault.

**Cost.** One more copy of the chunks of exact segments. Not measured.

**Attack.** A reviewer who did not write it read the fix, and ran its reproducer again. A chunk now passes for zeros only if each byte
was zero when it was read. Nothing was found.
