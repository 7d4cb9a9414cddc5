# Open: compiled iadd in an operator

**How it showed.** What stays of K21. Compiled `a[0] += 1` is not refused, and so may lose other ranks' updates, if the compiled code is
itself an operator or a subscript that Python calls: `counter += 1`, `counter[key]` or `counter[key] = value` on an extension type.

**Cause.** statements.py takes the caller for Python's own subscript whenever the nearest frame runs BINARY_SUBSCR, BINARY_OP or
STORE_SUBSCR. It cannot see on which object. map() makes the calls that Cython would, with no Python frame between them.

**Fix.** None yet. The script says what is known.

**Test.** [`open.compiled_iadd_in_an_operator`](../../tests/open/compiled_iadd_in_an_operator.sh), which is expected to fail.
