# After a block, deep copies of `generator.permuted` all drew the same numbers

**How it showed.** Code that knew nothing of ferry made deep copies of a bound `generator.permuted`, as happens when an object that holds one is cloned.
Once a block had written, every copy gave the same permutation, and the generator no longer advanced.

**Cause.** [The wrapper](python_block_is_refused_by_permuted.md) was a Python function. A deep copy of such a method has a copy of its object, whereas
one of a built-in method shares it.

**Fix.** The wrapper passes for NumPy's method, as the one for `ufunc.at` does. If that is built in, it is its own deep copy.

**Test.** `test_a_block_changes_no_random_numbers`, in `Bindings.Python`.

**Cost.** Not measured. Tried with NumPy 1.24 only.

**Attack.** A reviewer who did not write it permuted blocks through the method bound, unbound, copied, deep-copied and pickled. The results, and the generator's next number,
were NumPy's own. Code that calls the wrapper's `__get__` by name gets NumPy's method, which refuses a block as `out` with `TypeError`. That was left as it is.
