# Records of our own

**The problem.** With OpenSSL's `SSL_write` and `SSL_read`, encryption halved Halcyon's rate, and cost `libarmci` more. [A profile](encryption.md#where-the-added-time-goes)
had put two fifths of the added time in AES-GCM, and half in what OpenSSL 3.0 does around each record. Debian 12's OpenSSL also lacks the code for vector AES.
A trial with records of a private format showed that either cure alone gives 0.55 to 0.69 of the unencrypted rate, and both together 0.8.

## The roofline

µs for 64 KiB on one core of an EPYC (Zen 5), with ipsec-mb 1.3. Each is the best of five series, on a busy host, so tenths mean little.

| | In the cache | From or to memory |
|---|--:|--:|
| A copy | 0.7 to 1.1 | 2.5 to 2.6 |
| Encrypt as one record | 4.4 to 4.7 | 5.8 to 8.0 |
| **As four records of TLS, from where they lie** | 3.8 to 4.7 | 6.1 to 8.8 |
| Copy each record, and encrypt it in place | 5.4 to 5.9 | 6.3 to 8.5 |
| **Decrypt four records into their place** | 4.8 | 4.6 to 6.2 |
| Decrypt each beside, and copy it | 5.1 to 5.4 | 5.1 to 5.2 |

A record of 128 bytes takes 0.04 µs, and 0.1 with four threads at once. So a hop of 64 KiB costs 9 to 13 µs at best.

Two things follow. TLS's small records cost nothing, so a private format has no excuse. And a copy beside the cipher costs a fifth of it at most, and nothing for cold
bytes, since whichever comes first waits for the memory. We had expected copies to matter more, and so could pay one wherever it keeps a guarantee simple.

## The choices

| Question | Chosen | Lost, and why |
|---|---|---|
| The format | TLS 1.3's own, with its change of key, behind [our checked lengths](encryption.md#what-failed) | One record for each payload, with keys from the exporter. It is no faster, and no other code could read it |
| The keys | The connection's traffic secrets, from OpenSSL's key log callback. So the records continue the connection, and a test has `SSL_read` read them | The exporter: sound, but then only our own code could check ours |
| The cipher | OpenSSL's EVP, or ipsec-mb where OpenSSL is older than 3.1 and its ordinary provider is in use | Shipping a newer OpenSSL: a rank's program may have loaded the system's. The kernel's TLS has no room for the checked lengths |
| Bytes that may change | Copied first, as before | Encrypting them from the segment. No library promises to load each word once |
| Where a reply lands | In a private buffer, from which it is copied when it is whole | Straight in the get's buffer: see below |
| The groups | X25519, then P-256, which FIPS mode needs | AES-256 for security level 4: a shared key from a callback is bound to SHA-256 |
| A policy that refuses | A handshake with itself when a launcher or agent starts, whose error is shown | Judging the configuration. OpenSSL accepts it, and refuses only in a handshake |

**Replies.** `ferry.h` says that a store into the buffer of a get that is under way costs a retry. Under TLS a checksum at both ends kept that true, at two passes over
each reply. Without it such a store would spoil the data unnoticed. A sum that only the receiver takes needs two passes too. One copy is cheaper than either, no unverified
byte ever reaches a program's buffer, and the store is overwritten where it used to cause a retry.

**One channel.** Links, ranks' connections at both ends and the event log each had their own wiring of handshake, queue and decoder. Now all use `Channel`. OpenSSL's object is freed
after the handshake, so an idle end takes under 6 KiB, where it took 14.

## What went wrong

- **The log's client hung after a damaged record.** It had learnt of damage from OpenSSL's alert, and our records have none. The server has a message for that, but looked whether
  the stream was already damaged only after reading, so it never sent it. The proxy test found this at its first run.
- Small replies can ride on the connection that goes their way. With checksums gone from encrypted replies, one that rode on a plain connection would count as damaged. Now they ride only between two of one kind.

[The review](records-review.md) has what somebody else found.

## What each part gains

`scripts/compare` at 4×8 on a virtual machine of 32 cores, three rounds by turns, in thousands of operations a second. Every run verified. Its host was busy in the first round of each series,
and in the second of the first, so only the last rounds say much. These figures are without firm seals.

| First series | Halcyon | `libarmci` |
|---|---|---|
| `a449618c` | 112, 181, 139 | 122, 124, 94 |
| Our records, OpenSSL 3.0's cipher | 111, 180, 212 | 57, 141, 196 |
| Our records, ipsec-mb | 92, 194, 226 | 139, 164, 196 |
| That, with `FERRY_TRUST_CLOCK=on` | 142, 204, 301 | |
| Not encrypted | 137, 276, 331 | 261, 253, 363 |

| Second series, by the switches of `95cb6d8c` | Halcyon | `libarmci` |
|---|---|---|
| `a449618c` | 85, 174, 185 | 94, 161, 152 |
| **Our records, ipsec-mb** | 176, 231, 246 | 160, 204, 228 |
| But ranks sum their writes, as they did | 164, 220, 247 | 150, 190, 234 |
| But mirrors keep loans and sums for encrypted replies | 154, 227, 238 | 154, 204, 214 |
| But replies land in the get's buffer, without our copy | 186, 220, 248 | 179, 209, 228 |
| But 32 KiB are sent at a time, in place of 128 | 193, 220, 243 | 177, 202, 226 |
| Not encrypted | 268, 301, 315 | 296, 347, 354 |

So the records gain a third, and no other part more than the noise. The copy of replies costs nothing that shows, on blocking gets of 16 KiB to 16 MiB either.

**ipsec-mb gained far less than in the first trial, and we had not thought of why.** The timing machine was a Zen 3 whenever we looked. That has vector AES but no AVX-512, and ipsec-mb 1.3 has vector code only for AVX-512.
A profile of Halcyon there put 10 to 13% of all samples in the cipher, at about 3 GB/s, where the Zen 5 above does 14. Of the rest, scheduling and polling took over a fifth, packing and adding a tenth, and copies a tenth.
So encryption still costs Halcyon a quarter and `libarmci` two fifths there. A cipher for 256-bit vectors is the next thing to try. We have no timing of a whole job on a quiet machine with AVX-512.

**Blocking transfers** between nodes, in GB/s of all ranks, as medians of the second series:

| KiB | 16 | 64 | 256 | 1,024 | 4,096 | 16,384 |
|---|--:|--:|--:|--:|--:|--:|
| Get: `a449618c`; now; the best peer | 4; 7; 10 | 9; 13; 19 | 9; 15; 12 | 12; 15; 14 | 12; 14; 13 | 11; 14; 12 |
| Put, likewise | 5; 8; 10 | 8; 9; 17 | 8; 9; 16 | 8; 10; 14 | 8; 9; 14 | 8; 9; 13 |

The worst is about 0.55 of the best peer, where the goal is 0.9. Puts trail most. Envelopes gained them a fifth in the first trial, which would not close that gap, and they do not fit TLS's records. They were not built.

## Against the peers

`953a0ca8`, which also has firm seals and witnesses, by turns with `a449618c`. Three rounds with a new seed each, on a quiet Zen 3. [The manual](../docs/performance.md) has the rates.

| Over the best peer of the round | `a449618c` | Now | Goal |
|---|---|---|--:|
| Halcyon, 4×8 | 0.86, 0.89, 0.90 | 1.36, 1.46, 1.40 | 2.0 |
| Halcyon, 16×16 | 0.88, 1.02, 0.99 | 1.22, 1.24, 1.27 | 2.0 |
| Halcyon, 200 µs of work | | 1.17, 1.29, 1.16 | 1.5 |
| `libarmci`, 4×8 | 0.67, 0.69, 0.72 | 0.92, 1.06, 0.97 | 1.4 |
| `libarmci`, 16×16 | 0.65, 0.74, 0.73 | 0.85, 0.86, 0.86 | 1.2 |
| Halcyon over itself with a trusted clock | | 0.93, 1.01, 1.07 | 0.97 |

An operation takes 94 to 113 µs of CPU, and the floor without a cipher is 25 to 31. What is left is mostly the engine's.

## Lent replies

A mirror lent sealed replies to the kernel, and each lane kept copies of hot ranges to lend. No encrypted connection can use either, so they served only nodes of one machine and `FERRY_ENCRYPT=off`.
They took 450 lines, a message, and a preference for the mirror, and had twice given wrong bytes.

| Halcyon, thousands of operations a second | With | Without |
|---|---|---|
| By a switch: 4×8, not encrypted | 268, 301, 315 | 276, 283, 326 |
| By a switch: 4×8 on one machine | 418, 415, 455 | 406, 427, 439 |
| The same without the cache | 254, 266, 254 | 241, 260, 253 |
| Deleted: 4×8 on one machine, median and range of 7 | 324 (234 to 430) | 372 (247 to 401) |
| The same without the cache | 206 (102 to 237) | 202 (107 to 225) |
| The same, 16×16 | 191 (175 to 235) | 197 (163 to 226) |

In the two quietest rounds of the last series lending led by 4 to 13% in five figures of six, so it may be worth a twentieth on one machine. A series before that, on a host that took up to a fifth of the cores, had it ahead by
up to 40% in its one calm round, and swung fourfold. We deleted it, since no job on several machines gains with its defaults. The parent of `722210d9` has it.
