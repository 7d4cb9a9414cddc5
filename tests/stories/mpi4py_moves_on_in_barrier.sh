#!/bin/bash
# A rank waits in ferry.barrier while mpi4py receives for it, and the sender arrives only once that is done. So it is at
# each level of threads at which the main one may call MPI. ferry may also outlast MPI.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
command -v mpirun.openmpi >/dev/null || exit 77
find_python mpi4py
cat >job.py <<'END'
import sys, time
import mpi4py
mpi4py.rc(thread_level=sys.argv[1])
import ferry
from mpi4py import MPI

world, message = MPI.COMM_WORLD, bytearray(1 << 24)
ferry.init(world)
request = world.Irecv(message, 1) if world.rank == 0 else MPI.REQUEST_NULL
if world.rank == 1:
    time.sleep(0.2)
    world.Ssend(message, 0)
ferry.barrier()
request.Wait()
MPI.Finalize()
time.sleep(0.1 * ferry.rank())
ferry.finalize()
END
for level in funneled multiple; do
  FERRY_RANKS_PER_NODE=1 timeout -k 5 60 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n 2 \
    "$python" job.py $level &>log </dev/null || fail "the job did not end well with the level $level"
done
