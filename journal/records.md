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

## Lent replies
