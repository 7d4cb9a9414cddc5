# Three of NumPy's arguments were misread

**Found by** an independent test of b208ffd2.

| How it showed | Cause | Fix |
|---|---|---|
| `a.ravel(order=b"F")` gave C order | Only a `str` was looked at | It is refused, like `"F"` |
| `keepdims=np._NoValue`, which wrappers pass on, kept the axes | That object is true | Any option with that value counts as not given |
| `a.copy(name=...)` raised | It promises the options of `zeros()`, and lacked this one | It takes it |

**Tests.** `Bindings.PythonLikeNumPy` and `Bindings.PythonNames`. **Cost.** None.
