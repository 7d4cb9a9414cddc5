# One large element made another state pass for rounding

**Found by** an independent test of b208ffd2.

**How it showed.** Two ranks saved `[5.0, 1e300]` and `[-12.5, 1e300]`. The save was made, and rank 1's own array was overwritten with rank 0's.

**Cause.** All elements of an array had one slack, from the largest. That was meant for the zeros of a symmetric matrix, which come out as noise.

**Fix.** Each number must agree in half of its own digits, and so must each half of a complex one.

| Option | Why it lost |
|---|---|
| A slack of a few units in the last place of the largest element | 1e300 still swallows everything |
| The median, or the smallest element, as the scale | `[5, 1e300, 1e300]` and `[1e-17, 1, 1]` differ only by a factor. No rule that ignores units can tell a result beside sentinels from noise beside results |
| Forgive what is tiny in absolute terms too | Energies in joules are tiny |

That refused the overlaps of orthonormal vectors, summed in another order, as a second independent test showed. But there is more to go by than
sizes: a sentinel has the same bits on all ranks, and a computed number often has not. So the slack is now 256 roundings of the largest element that
itself differs by no more than that, and never above half of the digits of 1.

**Tests.** `stories.python_large_element_excuses_no_other` and `stories.python_noise_about_zero_is_rounding`.

**Cost.** Noise about zero is still refused, with the item's name, if every large element of its array has come out with the same bits.
