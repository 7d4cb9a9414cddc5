# Whom a call of libarmci means, if it names no group

**Problem.** Norms and the barrier of ghost cells [mixed the ranks of two groups](bugs/ga_norm_mixes_groups.md). ARMCI's runtimes disagree:
without a group, ComEx means the default group throughout, and ARMCI-MPI the world. We had guessed that Global Arrays makes such
calls only when it means the world. So we read every one in its versions 5.8.2 and 5.9.

| Call | Global Arrays makes it for | It means | ComEx | Here |
|---|---|---|---|---|
| `armci_msg_igop` and its four siblings | Norms; `ga_gop` if the world is the default | The array's group | Default | **Default, if that has arrays** |
| `armci_msg_sel_scope` | `ga_select_elem` | The default group | Default | Default |
| `armci_msg_barrier`, alone | `ga_ghost_barrier` | The default group | Default | **Default** |
| `armci_msg_barrier`, after `ARMCI_AllFence` | Every sync of the world | The world | Default | World |
| `ARMCI_Free` | `GA_Freemem`; arrays of the world | The memory's group | Default | **Default, if the memory is a group's** |
| `armci_msg_gop_scope` | Dot products of the world's arrays | The world | Default | World |
| `armci_msg_bcast` | Broadcasts in the world | The world | Default | World |
| `ARMCI_Malloc` | Arrays of the world | The world | Default | World |
| Mutexes, `armci_msg_bintree`, `_me`, `_nproc`, `_snd`, `_rcv` | | The world | World | World |
| `ARMCI_Barrier`, `armci_msg_reduce`, `_brdcst`, `_bcast_scope` | Nothing | | Default | World, as released |

| Option | Against |
|---|---|
| The world throughout, as ARMCI-MPI | Wrong norms |
| The default group throughout, as ComEx | While a group is the default, a sync of the world would wait for that group alone, and a dot product of the world's arrays would be a part of the sum. Both are right today, and would go wrong in silence |
| End the job at such a call under a default group | It refuses those right programs too |
| **What Global Arrays means by each** | A barrier's meaning depends on the call before it |

The last is exact for barriers, since Global Arrays calls `ARMCI_AllFence` only just before one of the world.

**It is not exact for norms.** We first read that they ask the default group which part is the caller's, and so cannot serve another group's array. That code is
switched off. An independent test showed that the norm of the world's array under a default group, which had been right, now lacked the other groups' parts.
Both kinds of norm make the same three calls, and read the array through a pointer. So all that `libarmci` knows is which arrays exist:

| The default group has | Choice |
|---|---|
| No array | The world, since the array cannot be the group's |
| Arrays | The group, as in ComEx. The norm of the world's array is then [still partial](../tests/open/ga_norm_of_world_beside_groups_array.sh) |

Ending the job in the second case would refuse nearly every norm in a group, for which a program has no other way. For the world's array it has one, which
ComEx needs too: make the world the default. Seeking the caller's term among each array's elements would take a pass over all of them, and fail for sums, ghost cells and zeros.

**Nor is it exact for a group's array while the world is the default.** Its norm then [includes the other groups' arrays](../tests/open/ga_norm_of_group_beside_default.sh),
as in b208ffd2 and ComEx. An independent test showed that, so we read `pnga_norm1` and `pnga_norm_infinity` again. Both sync the default group, walk the
rank's own blocks without any call of ARMCI, reduce one number, and sync again. We built none of these ways to learn the array:

| Option | Against |
|---|---|
| Define `pnga_norm1` or the iterator in `libarmci` | Global Arrays is usually a static archive, and its own definitions then win in silence |
| `--wrap` in our flags for the linker | It misses a shared Global Arrays, and every build that names only `-larmci`. It also ties us to the width of that build's `Integer` |
| Choose the group if only groups have arrays, or end the job if any has | `GA_Dgop` of one number between two syncs makes the very same calls, and means the world. Right programs would go wrong, or end |
| Read the caller's name from the stack | It needs symbols, and would still not give the array |

The cure belongs in Global Arrays: `pnga_pgroup_gop` with the array's group. Until then a program makes that group the default, which is always right.

**Meetings now compare their purposes,** so that a wrong reading ends the job and mixes nothing. In shared memory that is one more word.
Through MPI it is a reduction of 16 bytes, which takes the place of a barrier, or runs beside the values. A broadcast, a selection and
a product of floats begin with a meeting, as they do in ComEx. A broadcast's length is not compared, since receivers may name a larger buffer.
