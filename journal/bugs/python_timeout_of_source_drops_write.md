# A timeout in reading a write's source passed for the write's own

A tester of the clients found it. It is the second case of [python_timed_out_get_lands_later](python_timed_out_get_lands_later.md), which has its cause, fix, test, cost and attack.
