# Sums of float16 overflowed between ranks

**Found by** an independent test of plain use. For 1000 times 100 and 1000 times -100 on two ranks, `a.sum()`, `a @ ones` and `a.vdot(ones)`
were NaN, where NumPy gives 0. `einsum("i,j->j", abs(a), small)` was infinite. The release does the same.

**Cause.** NumPy adds float16 in float32, and rounds once. ferry rounded the sum of each block, panel, task and share to float16, and so too an operand
that is first summed over an axis of its own.

**Fix.** All of those are kept in float32 (`type_of_sums`), and only the result is rounded. That covers `sum`, `dot`, `vdot`, `norm`, `@`, `einsum` and `sum_over`.

**Cost.** A contraction of float16 converts its panels, so it uses no tile in place, and its scratch memory doubles. The last bits of its result can differ from the release's.

**Test.** `tests/stories/float16_sum_overflows_between_ranks.sh`. All its ten cases were wrong before.

**Attack.** An independent test compared contractions of float16 with doubles on three ranks: dense and sparse, with random tiles, small panels, either byte order, integer factors, `out` and `add`. All agreed, as did `sum`, `norm` and `sum_over`.
