# Encryption

**The problem.** Whoever was between two machines could read every byte, and [change it](bugs/stranger_on_path_changes_data.md). Jobs on spot machines
cross networks that their users do not own. The goals were under 3% of Halcyon's rate on real links, under 1 s of a start of 256 nodes, and nothing of a failover's stall.

## What travels

| Connection | Carries | Now |
|---|---|---|
| Lane to lane, conductor to conductor | Data, logs, collectives, pings | TLS |
| Rank to lane | Gets | TLS. The agent dials, and hands the rank the socket and that one connection's key. |
| Client to the log's server | Events | TLS |
| The job's own etcd | Events | TLS with a certificate, as before |
| Datagrams | Repeated pings | A box, and a number so that it counts once |
| To a launcher's port for observers | Status, orders, notes | A box each way, bound to the message before it |
| Exit watches, tethers, probes, calls to a predecessor | Nothing but their opening | As before |
| A beacon | A launcher's random name, to callers that have no secret yet | Plain |
| The user's etcd, and the meeting folder | Signed events; in the folder, the secret | As safe as the user has made them |

A *box* is libsodium's XChaCha20-Poly1305 with a random nonce. It took the place of a signature in messages that travel alone. TLS would have given a note, which
is one packet, a round trip and a state machine in each of its callers, and an observer cannot know whether a job encrypts.

## TLS, or records of our own

An earlier figure for a handshake was 4 ms, which on a machine with 16,000 connections is half a minute. So the first plan kept the signed opening, derived keys from it, and
used only OpenSSL's AES-GCM, with 56 bytes for each connection. **That guess was wrong.** Commit `0d1d77d2` has a trial, on OpenSSL 3.0 and a busy EPYC, in three runs:

| For each end | Handshake, µs | Idle, KiB | 128 B, µs | 64 KiB, µs |
|---|--:|--:|--:|--:|
| TLS with X25519 | 190 to 250 | 13.6 | 0.6 to 1.0 | 17 to 26 |
| TLS with P-256 | 270 to 340 | 17.0 | | |
| TLS with the shared key alone | 80 to 180 | 12.9 | 0.6 to 1.1 | 17 to 26 |

AES-GCM alone takes 15 to 18 µs for 64 KiB. So 16,000 connections cost 3 to 4 core-seconds and 220 MB, and records of our own would have saved next to nothing of the data's cost.
TLS will do, and the other design was never built. X25519 stays, since a secret file may serve for years, and without it whoever gets that file can read every capture.
A short list of signature algorithms gained nothing.

## How it is fitted in

- **The signed opening stays, and TLS follows it,** with a key from the secret and both challenges. So a stranger costs no memory or work of OpenSSL's, each lane does
  its own handshakes and the conductor none of theirs, and a rank needs no secret. An agent's first step goes with its `Hello`, so no round trip is added. The log and a rank's socket take one more.
- **The same machine** means that the dialler's socket leads to its own address. The kernel puts no such packet on a network. Boot ids and host names would not do, since clones share them.
  The dialler's choice is signed, so the acceptor need not judge an address that it is shown.
- **OpenSSL is loaded, not linked.** `libferry` still needs only libc and libstdc++, and a job on one machine never loads it. That takes 4 to 5 ms and 0.4 MB.
- **Memory.** An idle connection gives its 33 KiB of buffers back, and one whose socket is full holds at most 145 KiB that is encrypted. These are not taken at the start, which would be 0.5 GB for the buffers alone. In
  an agent OpenSSL allocates as `new` does, so it lives on the slack like the queues. A rank that lacks memory sends its gets through the agent.
- **No second sum.** Lanes neither sum nor check a payload on an encrypted connection. A rank still sums each write, and a mirror each sealed reply that it lends, since they do not know its way.

## What failed

- **TLS waits for ever after a length that has grown.** In the independent check, a byte at offset 7 of some packets was overwritten. That is in the length of the first handshake message. Both ends waited, datagrams
  still passed, and a healthy node was expelled. A record's length is no better: on an idle connection, pings would take half a minute to make up 16 KiB. The old headers had a checksum of their own for just this reason.
  A timer would have made starved agents redial. So each record, and each step of the handshake, travels behind four bytes: its length and the inverse of that.
- **A timer was needed after all.** A reviewer's proxy left out the last byte of a handshake, once, and answered the keep-alives. That pair of agents never spoke again. A dial that has been answered now has four leases to open, and
  twice as long after each failure.
- **A question passed for an answer.** An observer took a greeting of any length as its box's context. Greeted with another call's question, it made a box that fitted there. The same reviewer found it.
- **Those four bytes left the log's client hanging,** since OpenSSL sends no alert for damage that it has not found itself. The proxy test showed it. The server now ends the connection.
- **`SSL_VERIFY_PEER` on the acceptor** makes it refuse every shared key. The dialler needs it, or any certificate would do in place of the key.

## What it costs

On 16 virtual machines of 8 cores with one node each, by turns, in operations a second for each machine:

| | Off | On |
|---|---|---|
| Halcyon | 9,091, 9,304, 10,488 | 8,094, 8,509, 8,608 |
| The agent's cores | 0.58 | 0.82 |
| Start of 256 nodes, one run each | 2.2 s | 4.0 s, which ran first |
| Stall when a machine of those is lost, one run each | 5.1 s | 4.5 s |

**That misses the first two goals:** the medians differ by 9%, and the start by 1.8 s. Each agent had one lane there, and that thread was the limit.
A profile of one lane on one machine puts 63% of its added time in libcrypto, 16% in copies and `malloc`, and 6% in libssl. `openssl speed` gave 3.7 GB/s there.
So fewer copies would win back a sixth at most.
In a start of 48 nodes a handshake cost each end 0.37 ms, with cold caches and fresh pages. That would be 0.4 s of 8 cores at 256 nodes, so it does not explain all of the 1.8 s.

**Where the processor is the limit, it halves the rate.** `bench/encryption` on a quiet machine of 32 EPYC threads, three runs by turns. Halcyon has 4 machines of 8 ranks, joined by loopback:

| | Off | On, OpenSSL 3.0 | On, OpenSSL 3.6 |
|---|---|---|---|
| Halcyon, thousands of operations a second | 421, 496, 493 | 232, 243, 270 | 262, 241, 260 |
| The same without its cache | 146, 260, 275 | 110, 117, 112 | 121, 111, 126 |
| Get of 8 B, µs | 17, 17, 20 | 22, 18, 18 | 25, 17, 21 |
| Get of 64 KiB, µs | 30, 35, 34 | 97, 81, 81 | 91, 79, 116 |
| Accumulate of 64 KiB, µs | 97, 116, 108 | 207, 207, 190 | 207, 203, 199 |
| A short job of 128 nodes on 16 machines, s | 0.76, 0.84, 0.71 | 1.48, 1.30, 1.41 | 1.24, 1.23, 1.33 |

On the rig, with 4 links of 1 Gbit/s and a host load of 40 to 80, Halcyon without its cache made 5,658, 5,431 and 5,603 operations a second off, and 5,123, 5,268 and 5,253 on: 6% fewer.
As one machine, Halcyon made 415, 484 and 472 thousand before the change, and 447, 472 and 501 after it.

**A faster AES was expected to help, and hardly did,** though `openssl speed` gives 11.5 GB/s with 3.6. That is not explained. On and off make the same number of packets, and on makes fewer system calls. But off
lends 63% of its bytes to the kernel without a copy, where on copies each byte three times at either end. And a reply is encrypted whole, then sent, then decrypted, while its rank waits. Sending each record at once was not tried.

## Where the added time goes

A profile of Halcyon on 4 machines of 4 ranks, without polling and on a crowded host, has 26 µs more in user space for each operation. **AES-GCM is under two fifths of that.** Copies are a tenth. The other half is what OpenSSL 3.0
does around each record: it looks parameters up by name, allocates, and sets the nonce, in dozens of functions of which none stands out. Lanes pay for no checksum, ranks keep their own sockets, and the records of a message share one system call.

Three runs by turns at 4×8 on a quiet host (`01862026`), in thousands of operations a second:

| | Rate |
|---|---|
| Off, under `perf` | 405, 411, 421 |
| **On;** under `perf` | **224, 227, 227;** 227, 227, 238 |
| A header shares a record with its payload's odd bytes (`dc35c71a`), for about a seventh fewer records | 218, 231, 233 |
| Each record is sent at once | 237, 229, 237 |
| OpenSSL keeps its buffers, at 33 KiB for each connection | 231, 240, 236 |
| `FERRY_SPIN=4ms` | 237, 233, 249 |
| ChaCha20-Poly1305, which `openssl speed` finds a quarter quicker | 206, 204, 208 |

No median is above the range of the six runs without a change, so none was kept. There an operation takes 58 µs more, and only about 30 are in OpenSSL and in copies. We infer that the rest is polling while each hop takes longer.
Only records of our own, or the kernel's, would remove the cost of a record. The first is a protocol that we do not want to own, and the second cannot have the lengths that check themselves.
