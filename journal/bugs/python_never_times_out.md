# Open: python never times out

**How it showed.** K34. A read of a global array whose tile is on a paused node neither raises nor says anything, however short the timeout.

**Cause.** survival.started, survival.finished and errors.persist repeat every call that timed out, without limit.

**Fix.** None yet. The script says what is known.

**Test.** [`open.python_never_times_out`](../../tests/open/python_never_times_out.sh), which is expected to fail.
