"""The ranks share out the columns of a matrix A by a pool of tasks, and sum the products A[:,k] A[:,k]^T.

    ferry run --nodes 2 --ranks-per-node 2 --survive -- python3 gram.py
"""
import ferry
import numpy as np

N, COLUMNS = 8, 100

with ferry.session():
    total = ferry.zeros((N, N), sums="exact")
    for k in ferry.tasks(COLUMNS, outputs=[total]):  # each counts once, whoever dies
        column = np.arange(1.0, N + 1) + k
        total.accumulate(..., np.outer(column, column))

    for _ in ferry.tasks(1):  # one rank prints, and another if that one dies
        print(f"trace = {np.trace(total.get()):.0f}", flush=True)
