# Equal state was refused as different

**How it showed.** On two ranks, `ferry.save` of an array of aligned records or of long doubles raised `ArgumentError`, nearly every time. The ranks had the same values.

**Cause.** The ranks compare the bytes of their state, and the unused bytes of such elements held whatever was in each rank's heap.

**Fix.** Those bytes are saved as zeros.

**Test.** `test_state_is_the_same_whatever_its_gaps_hold` in `Bindings.PythonSaves`. The first cases were run again by hand.

**Cost.** One more pass over such an array; not measured.

**Attack.** A reviewer who did not write it saved aligned, nested and titled records, and long doubles in both byte orders, also as scalars, strided and empty.
All were accepted on two ranks, and came back.
