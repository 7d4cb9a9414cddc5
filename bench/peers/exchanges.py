"""exchanges.py RANKS_PER_NODE: the halo step and the ping-pong of `ferry bench calls`, in mpi4py.

    build/libexec/ferry-calls/on-nodes 4 2 python3 bench/peers/exchanges.py 2
"""

import sys
import time

import numpy as np
from mpi4py import MPI

world, per_node, STEPS = MPI.COMM_WORLD, int(sys.argv[1]), 2000
me, last = world.rank, world.size - 1
source, halo = np.arange(1.0, 1025), np.zeros((2, 1024))


def halo_step() -> None:
    for side, sign in enumerate((1, -1)):
        world.Sendrecv(source, (me + sign * per_node) % world.size, side,
                       halo[side], (me - sign * per_node) % world.size, side)


def ping_pong() -> None:
    if me == 0:
        world.Send(source[:1], last)
    if me in (0, last):
        world.Recv(halo[0, :1], last - me)
    if me == last:
        world.Send(source[:1], 0)


for step in (halo_step, ping_pong):
    times = []
    for _ in range(3):
        world.Barrier()
        began = time.perf_counter()
        for _ in range(STEPS):
            step()
        times.append(world.allreduce(time.perf_counter() - began, MPI.MAX))
    if not (halo == source).all():
        sys.exit("a halo is wrong")
    if me == 0:
        print(f"mpi4py {step.__name__}: {1e6 * sorted(times)[1] / STEPS:.1f} us")
