import ferry
import numpy as np

with ferry.session():
    i = np.arange(1000.0)
    a = ferry.zeros((1000, 1000))  # one matrix, spread over all ranks
    a.fill_tiles(lambda tile: 1 / (1 + np.add.outer(i[tile[0]], i[tile[1]])))
    v = ferry.array(np.ones(1000))
    for _ in range(40):  # if a node dies here, the others finish its work
        v = a @ v
        length = v.norm()
        v /= length
    for _ in ferry.tasks(1):  # one rank prints, and another if that one dies
        print(f"the Hilbert matrix's largest eigenvalue is {length:.8f}", flush=True)
