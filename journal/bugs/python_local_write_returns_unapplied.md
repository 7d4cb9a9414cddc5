# A Python write returned before it was applied

**Found by.** An independent test of the clients.

**How it showed.** Behind a paused rank, `in_place()` showed the old values after an accumulate in a pool, or after its request's `wait()`.

**Cause.** The package dropped a write's timeout if it had a request or a pool was open.

**Fix.** The request remembers the timeout, and is done only once the library's deferred writes have gone, for which C waits too.

**What lost.** A flush would take the next fence's warning. Raising from a call with `wait=False` would break loops that collect requests.

**Cost.** After such a timeout, `test()` may take a timeout too.

**Test.** `stories.python_local_write_is_applied`.

**Attack.** An independent test paused another node under a put of 64 MB with a request. `test()` and `wait_any` did not block, and the data
was whole after a fence. That request is done as soon as its buffer is free, as before.
