# `elementwise` lent out the caller's own array

**Found by.** An independent test of the Python package.

**How it showed.** A function with `d += shift` gave a result that depended on the tiles, and changed the local operand.

**Cause.** A local operand's block was a view.

**Fix.** A function that is no ufunc gets copies, also in the trial calls that find the type and the absent tiles.

**What lost.** Read-only views would raise where a global operand works, and `np.add.at` ignores the flag.

**Test.** `Bindings.PythonLending`.

**Cost.** One copy of each block of a local operand.

**Attack.** An independent test let a function negate the blocks of a sparse array in place. The operand was unchanged.
