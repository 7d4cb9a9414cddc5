# Handing out the secret under MPI

**The problem.** Encryption was off under MPI, because rank 0 broadcast the secret, and MPI's traffic is usually plain. So
[a relay could change a put](bugs/mpi_job_takes_changed_traffic.md). Turning encryption on would have stopped only those who missed the broadcast.

**The design.** In a job on several machines, each node's first rank starts its agent early and asks it for a fresh X25519 key. The keys are gathered,
node 0's agent seals the secret for each with libsodium, and the boxes are broadcast. An agent finds its box in its configuration. The private keys never
leave the agents, and no rank but rank 0 learns the secret. A job on one machine broadcasts it as before: that reaches no network, and its agents listen on loopback.

| Option | Why it lost |
|---|---|
| Refuse to start until the user chooses plain traffic | Everybody would choose it, and nobody would be safer |
| A file of the user's, as with `ferry run` | MPI jobs need no shared folder, and NFS would show it to the same reader |
| libsodium in `libferry` | Programs would have to link it |
| X25519 from the OpenSSL that `libferry` loads | We would have had to build the box ourselves, and builds without OpenSSL would still send the secret in the clear |
| Boxes on one machine too | Nothing to gain, and node 0's agent could not start until every other had |

None of these was built or measured.

**What remains.** Nothing vouches for the keys but MPI. Whoever can change MPI's traffic while the job starts can put in a key, or a box with a secret of their own.
There is no cure without something that the machines share beforehand, and that attacker can already change all that the program sends by MPI.

**Cost.** Four more exchanges at the start, with 64 bytes for each rank and 224 for each node. Each node's first rank loads OpenSSL, so that every rank hears if it is missing.
MPI jobs now pay [what encryption costs](encryption.md#what-it-costs); that was not measured again under MPI.

**Attack.** An independent test killed either agent, and then either rank, of a job on two machines, before each of six collectives of the exchange. After each of the 12
deaths of an agent both ranks got an error within 2 s, and a second `ferry_init_with` on the same port succeeded. No agent outlived the 24 runs. A build without OpenSSL
ran on one machine, and refused two until it had `FERRY_ENCRYPT=off`. Three inputs of NWChem gave the right energies on four machines, also through 4,561 resets.
