# A stale request that Python dropped failed the open pool

**How it showed.** By reading. A `Request` abandons itself when it is collected. If the library no longer knows it, that call fails, and marked the rank.

**Cause.** `ferry_abandon` is watched, and had no [unwatched twin](../errors-in-tasks.md).

**Fix.** It has one. Every other watched call that the package makes had.

**Test.** `test_a_stale_request_that_is_dropped_fails_no_pool` in `tests/bindings/pool_test.py`.

**Cost.** None.
