# A signal in a Python pool stayed with its sender

**Found by.** An independent test of the clients.

**How it showed.** After a pause of the target, `put_signal` returned, and both ranks waited for good.

**Cause.** Its timeout passed for success, and deferred pieces go only with the rank's next call to that target.

**Fix.** The call [waits for them](python_local_write_returns_unapplied.md).

**What lost.** Sending them from `wait_until` would miss a task that waits in any other way.

**Cost.** Such a write waits for the silent node, as in C.

**Test.** `stories.python_signal_in_pool_is_sent`.

**Attack.** An independent test read the change, and ran the previous version's Python tests on it, with NumPy 1.24 and 2. It found nothing
here.
