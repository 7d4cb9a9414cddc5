# Clusters as they are

A separate review tried ferry as a new user would. It got right answers under Slurm, but first had to run an etcd and make a secret.
Most users of a cluster can run no service. What they do have is a home folder on every machine.

## Where the machines meet

| Option | Why not, or why |
|---|---|
| Slurm's list of hosts, and a port derived from the job's number | The port may be taken, and there is no private way to pass a secret. |
| PMI or PMIx | It needs `--mpi=` and a library that matches the site's Slurm, and works under nothing else. |
| **A shared folder** | It works under any launcher, and its permissions keep the secret. |

The folder is only for meeting. Keeping the log in it would let a job outlive any machine with no etcd at all, but every
failover would then wait for a file server, and rest on how that file system orders and caches writes.

The protocol is the one that the machines already used in etcd: a random name for the run, and a random ticket for each
machine. So files that a killed job left are never believed, and no clock is compared with another.

## The job's own etcd

- **It needs TLS.** Other users reach the same ports, and whoever can write to the log can end or mislead the job. Machine 0
  makes one certificate, which is its own authority and serves every member and client. We use libcrypto, because
  `openssl req` cannot backdate, and a machine whose clock is a second behind would refuse the certificate. Our first
  version kept the key in the same file, which etcd rejects.
- **A member is never started again.** One that came back without its data could vote twice in a term. etcd's safe way is to
  remove it, add it as a learner and promote it. That would let a job outlive more losses among its keepers, but only when
  the same machine returns to the same job, which Slurm does not arrange. We run five members where we can instead. Since
  their data is never read again, it lies in memory, and no slow disk can cause an election.
- **Two machines get no etcd.** Two members need each other, which is worse than needing machine 0.
- **The store now ends with the job,** so two things are new. A keeper whose own nodes have died must stay. The log cannot say
  for how long, since nobody expels the last machine; so the keeper calls the others' agents, and leaves when none accepts.
  And at the end, a keeper waits until the others have removed their answers from the folder, which says that they know.

By hand, Halcyon on six launchers outlived two of its five keepers. When a third was killed, the rest said so and left.
Not tried: a real NFS or Lustre, and more than six machines.

## Global Arrays 5.9

`--with-armci=PREFIX` becomes `-L` and `-larmci`, with no path for the loader. A link named `libarmci.so` would let
`configure` find ours and then fail to start any program. So that file is a linker script, which names a copy of the library
that has no soname; programs then record its full path.

Misaligned accumulates took a mutex of the target, and got, added and put. We kept them out of ferry itself, since partial sums
rely on elements that do not straddle blocks, and Global Arrays never makes one. That
[could undo a put](bugs/armci_misaligned_accumulate_undoes_put.md), so the target now adds them, in unmirrored memory only.

We built Global Arrays 5.9.2 with that option and Open MPI, and ran its parallel tests once on two nodes of one machine. All 73
that we ran passed. Left out were `cache_test`, which takes too long, and `testspd`, which needs ScaLAPACK.

## Older systems

`base/sys/newer_linux.h` has all that ferry uses of kernels after 4.18. The tests force the fallbacks with a seccomp filter that
refuses every later system call and advice, so it also covers calls that are added in future. That showed one fallback to be missing:
without pidfds, a rank that forked and then died was never missed, and the job hung. The agent now looks for its process.

For glibc, a test compares
what the binaries import with the versions in today's libc. We have not built on a real glibc 2.28. The compiler must
still know C++20.
