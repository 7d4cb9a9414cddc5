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

**Test.** `stories.python_large_element_excuses_no_other`.

**Cost.** A machine whose noise about zero differs is refused, with the item's name, as it was at a449618c.
