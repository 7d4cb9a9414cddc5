# "No save" must be true

A program that hears of no save begins from nothing, and its first save replaces what was there. Two cases gave that answer wrongly.

## Format 1

Format 2 renamed the manifest to `ferry-N.saved`, as a proof that ferry made the folder. Folders of format 1 have no such proof, and passed for a stranger's.

| Option | Verdict |
|---|---|
| Migrate in place | It writes to the only copy, needs room for two, and fails on a read-only disk or beside other readers. |
| A command that converts | Until somebody runs it, jobs still begin from nothing, or must be refused. |
| **Read it where it lies** | Chosen. It is about 70 lines of C++ and 30 of Python. |

Format 1 has one checksum for a whole part, and `ferry_saved_read` promises that any range is checked. So the first read of a part checks all of it,
and keeps a checksum for each 64 KiB in memory. That takes 1/8,192 of the part, and later damage still shows. The cost is that each process reads
every part that it touches once more. In Python every rank touches the first, for the array's description.

A file called `manifest` counts unless it is text (at first, [unless it had a zero](bugs/noise_for_a_manifest_passes_for_no_save.md)), so a damaged one is an error and a user's notes are left alone. ferry never removes a save of
format 1, since it cannot prove the folder its own. That makes a trap: if the later save lost its manifest, the old one would stand in for it. That is an error too.

A later format is named before the manifest's checksum is looked at, and must keep the mark and the file's name for that.
`tests/saves` has real saves of both formats.

## An empty mount point

Nothing tells it from an empty folder. But the loss comes only with the save, after the disk is back, and that can be refused.

| Option | Verdict |
|---|---|
| Refuse if the first save finds one there | The job may save to the bare mount point first, and the disk may come later. |
| Remember the identity of each save that the job makes | A rank outside the group that saved does not learn it. |
| **Let the identity show the job** | Chosen. Its high half is a hash of its low half and the job's run, so any rank can tell, and nothing is sent. |

A process notes each path where it found none, and compares folders by inode, so another spelling does not escape. The check comes after the attempt's
folder exists: a disk that is mounted later than that lacks it, and the commit fails. Opening the save lifts the refusal. The status is
`FERRY_ERR_DISK`, because programs repeat a save after `FERRY_ERR_NOT_SAVED`.

The first version also refused a save beside a `save-N` that is a dangling link. An existing test showed that, and nothing behind a link is ever removed.

It also watched only folders in which a process had found none. That [lost the save one restart later](bugs/save_on_bare_mount_point_lifts_refusal.md),
so a process now notes what it has found wherever it looks.

A foreign save passes for the job's own once in 2^32 times. What was saved to the bare mount point is hidden by the mount, as any file would be.

## A second look

A tester who had not read this page wrote saves with builds of `d9f0e9b` and `6bee394d`, in jobs of five ranks. They held ten global arrays (empty, of no
dimensions, tiled unevenly, of records, strings, dates and the other byte order) and a segment with parts of 0, 1, 65,537, 2 MiB and 4 MiB + 3 bytes.

| Tried | Result |
|---|---|
| Read without a job, load on 2, 3 and 5 ranks, also from a read-only mount; save over them and load again | All equal |
| Format 1: each bit of a manifest flipped, each length of it; 64 flips and cuts of parts; files zeroed | `DiskError` each time |
| Format 1 below an attempt that got as far as `manifest.new` | The finished one is read |
| Twelve crashes within 40 ms of the first save over one of format 1 | Each next job loaded the right value |
| A job that found none saves 40 times, and its first node is killed meanwhile; three runs | The survivors were refused nothing |
| Sixteen odd names, one of them no UTF-8, for Zarr 2, HDF5 and saves | Each became a file of that name |
| A real mount, two restarts without it | [A save was lost](bugs/save_on_bare_mount_point_lifts_refusal.md) |
| Format 1 with noise for a manifest | [Taken for no save](bugs/noise_for_a_manifest_passes_for_no_save.md) |
| Halcyon's `--resume` from format 1 | [Refused](bugs/halcyon_refuses_its_older_checkpoint.md) |

Three limits remain. A folder of format 1 whose manifest has been deleted looks like an unfinished attempt, as it did to `d9f0e9b`. Only folders in which a
process has looked are guarded: a program that looks in `a` and saves to `a` and `b` can replace `b`. Halcyon does so with its input, if the disk comes back
between its first two saves. And a disk whose folder has the inode number of the one that it hides passes for it, if a save was opened there.

Fortran read and restored the segment of format 1 too. Reading its options with format 2's code looked like a way to drop the second header, but their
exponent has 32 bits there and 64 here.
