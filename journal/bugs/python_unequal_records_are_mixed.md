# A global array mixed the ranks' different records

**How it showed.** A tester of the bindings found it. Ranks that passed different records or long doubles to `ferry.array`, `assign`,
`fill` or arithmetic got no error, and each tile had the values of its own rank. With other types all get `ValueError`.

**Cause.** The ranks compare a checksum of the values. It left out the types that may have padding, since that may differ.

**Fix.** The checksum covers those types too, and takes their padding as zeros.

**Test.** `test_ranks_must_agree_on_values_but_not_on_padding` in `tests/bindings/global_array_test.py`.

**Cost.** One more pass over such an argument.

**Attack.** A tester who did not write it passed 12 types in four shapes: nested, overlapping and very long records, and long doubles of
both byte orders. Random padding was always accepted, and one differing bit was always refused. The test fails without the fix, and
passed five times on two cores.
