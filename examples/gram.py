"""The ranks share out the columns of a matrix A by a counter, and sum the products A[:,k] A[:,k]^T on rank 0.

    ferry run --nodes 2 --ranks-per-node 2 -- python3 gram.py
"""
import ferry
import numpy as np

N, COLUMNS = 8, 100

with ferry.session():
    counter = ferry.alloc(1, np.int64)[0]
    total = ferry.alloc((N, N), sums="exact")[0]
    while (k := counter.fetch_add(1)) < COLUMNS:
        column = np.arange(1.0, N + 1) + k
        total.accumulate(np.outer(column, column))
    ferry.barrier()

    for _ in ferry.tasks(1):  # one rank prints, and another if that one dies
        print(f"trace = {np.trace(total.get()):.0f}", flush=True)
