# Numbers, variables and paths, as users give them

Four bugs had one cause: a library or a guess gave a user's text a meaning that the user had not.

## Numbers

`--nodes 010` started 8 nodes, and `--machine 08` was refused. CLI11 converts with base 0. It also takes an empty text for 0 and `-1` for
2^64 - 1, and `nan` passes every range.

| Option | Verdict |
|---|---|
| A validator on each option | The next option forgets it. |
| Specialise CLI11's conversion | That is in its `detail` namespace, which may change with any version. |
| **One pass over all options, before parsing** | Chosen. It finds numbers by the name of their type, and rewrites each in its plain form. |

`type_name` would hide an option from that pass, so numbers are renamed with `option_text`. The parser is in `common/decimal`, below both
`src` and `apps`: applications may include nothing from `src`, and the settings use the same one. It was first in `apps/common`, which made the lowest
layer depend on the highest. `tests/docs/layers.py` did not look for that, and does now.

## Variables

`module load ferry` sets `FERRY_ROOT`, and every job was refused with "did you mean FERRY_PORT?". Ignoring all unknown names would let
`FERRY_TIMOUT` pass. A list of harmless names would never be whole, since Kubernetes makes names from those of services and ports.

So a name is refused only if it is one slip from a setting, without regard to case and underscores. Two slips count only for settings of over six
letters: for short ones they reach ROOT and HOST from PORT, LIB from LOG, BIN from SPIN and PATH from PACK. Asking also that the value suit
the setting was dropped, as `FERRY_TIMOUT=5` would then pass. `ferry info` names whatever is ignored.

Kubernetes and Docker set `FERRY_PORT` itself, to `tcp://...`. Such a value is not ours, and is passed over. `FERRY_REPAIR`, which had no
effect, is deleted, and is ignored like any other name. A search of the tree found nothing else that was kept only for old programs.
The short form of a mutex's word and saves without an identity stay, since they are stored data.

## Slurm's shells

`srun ferry run` in the shell of `salloc` ran a job on each machine, and each printed a partial answer. `SLURM_PTY_PORT` was taken to mean
"typed into the shell of `srun --pty`", but everything that the shell starts inherits it. Slurm 22.05 on two machines showed:

| Where the command runs | Copies | `SLURM_STEP_NUM_TASKS` | `SLURM_PTY_PORT` | Terminal | Parent |
|---|--:|--:|---|---|---|
| Typed into `srun -N2 --pty bash` | 1 | 2 | set | yes | a shell that ignores SIGTSTP |
| A batch script submitted there | 1 | 2 | set | no | `slurmstepd: [3.batch]` |
| `srun` from `salloc`'s shell | 2 | 2 | set | no | `slurmstepd: [1.0]` |
| `srun -N2 --pty command` | 2 | 2 | set | the first | `slurmstepd: [4.0]` |

No variable tells the first from the last, and nor does the terminal. Having a process group of one's own looked like enough, but `$(command)` has
none. So the ancestors decide. Where they are hidden, the command counts as one of several: it is refused, or waits for the others and says so.
`srun -n2 --pty python` is refused as well, until `FERRY_SEPARATE_JOBS=on`. The test is in `tests/docs/slurm.sh`.

## Paths

`to_zarr(a, "run#2.zarr")` wrote into the folder `run`, since Zarr 3 parses a `str` as a URL. Passing a `Path` mends that, but Zarr 2 turns it back
into a `str`, and finds a chain of URLs in `run::2`. So both get a store. HDF5 gets an open file, and saves use only system calls; the test
gives all three the same eleven odd names.

## A second look

A tester who had not read this page gave 12 spellings of a count and 27 settings: signs, blanks, a carriage return, commas, exponents, wide digits, hexadecimal,
`nan`, empty values, and names near to and far from those of settings. Each gave the plain number, or a message with the option's name. Slurm's shells were checked
only by reading. A command that has lost its ancestors, as in `(ferry run ... &)`, should be taken for one of a step's copies, and so wait for the others in vain.
