# TAMM on `libarmci`

TAMM is the tensor library under ExaChem. It is developed on ComEx, Global Arrays' own runtime, while `libarmci` had been
written against ARMCI-MPI. Of eight of its tests, four hung and one ended the job.

## What ComEx allows

We read ComEx's `src-armci` and `src-mpi-pr` beside ours, and compared their symbols.

| ComEx | `libarmci` before | Now |
|---|---|---|
| Only the members make a group | [It met the whole parent](bugs/group_made_by_its_members_hangs.md) | The same as ComEx |
| Ranks free arrays in different orders | [It ended the job](bugs/arrays_freed_in_different_orders_end_job.md) | The same as ComEx |
| A selection is among the default group | Among the world: `ga_select_elem` in a group hung, or mixed the groups' values | The same as ComEx |
| A rank sends itself a long message, and then receives it | It hung | The same as ComEx |
| `ARMCI_Init_args` starts MPI | It ended the job | The same as ComEx |
| `armci_group_comm`, `ARMCI_GroupFence`, `armci_msg_init`, `armci_msg_finalize` | Missing | There |
| Barriers, broadcasts and reductions that name no group are among the default group | Among the world | Left so at first, on a wrong guess. [Now as Global Arrays means each](calls-without-a-group.md) |
| `ARMCI_Memget` and its kin, and other old calls, of which several only abort in ComEx | Missing | Missing. Global Arrays links without them |

## Global Arrays by CMake

That build has no option for an outside ARMCI. A patch of 29 lines gives it one, but a patch rots, and would carry their
lines. All that the build asks of its folder `comex` is a target of objects and a folder of headers. So the prefix that
we install for `--with-armci` also has those, and a link puts it in that folder's place. Revision 318bcca6 builds so with
Fortran and C++ by make, and without them by Ninja. With Fortran, Ninja fails on a generated header that it lacks a rule
to wait for.

## Results

TAMM e3fd88ef was compiled by hand, since its own build downloads its parts. One line was changed, because GCC 12 makes
an `operator==` of `strong_num.hpp` call itself. The same objects were linked with ferry and with MPI-PR.

Twelve tests pass on 4 ranks, on two nodes, on one, and on MPI-PR: `CCSD`, `CCSD_BSparse`, `Ops`, `PG`, `Tensors`,
`Mult_Ops`, `Utils`, `DependentSpace`, `LocalTensor`, `ViewTensor`, `Mem_Profiler` and `Scheduler_Deps`. `CCSD` with TAMM's
own arguments has MPI-PR's residuals in all six printed digits. Those that need HDF5 or ScaLAPACK were not built. Nor was
ExaChem, which needs HDF5, Libint, GauXC and libecpint.

**A scare.** `CCSD_BSparse` gave other residuals in nearly every run on ferry, and always the same on MPI-PR. That looked like
a race of ours. But TAMM fills each block from the generator of whichever rank draws it from the task counter, seeded with
that rank's number. With fixed seeds, 12 runs on ferry and 6 on MPI-PR agreed in every digit. With several tiles `CCSD`
varies in the same way, on MPI-PR too. With inputs that one rank fills, `12 60 100 20` agreed in twelve digits on MPI-PR and
on one, two and four nodes of ferry, twice each.

`Test_CCSD 16 100 200 30`, as it times itself, five runs in turn on three cores of one machine. That had 32, and a load of 29
to 49, so differences of a tenth mean nothing.

| Runtime | Ranks that work | Median, s | Range |
|---|--:|--:|---|
| MPI-PR, whose progress rank has the third core | 2 | 3.74 | 3.55 to 4.17 |
| ferry, one node | 2 | 3.79 | 3.48 to 3.88 |
| ferry, two nodes, over TCP | 2 | 4.20 | 3.64 to 4.29 |
| ferry, one node | 3 | 2.76 | 2.60 to 3.41 |

For the same ranks it is a draw. ferry gains only the core that MPI-PR keeps for itself, which is less on a larger node.
