# A review of ferry's own TLS records

Someone who had not written [the records](records.md) read them, planted bugs in them, and ran jobs against them. No wrong answer, repeated nonce or
plaintext was found. One bug was, and several gaps in the tests.

## Mended

- **FIPS mode was asked for once in a process.** A rank's program that turned it on after ferry's first connection kept getting ipsec-mb for new
  connections. It is now asked for at each key. A connection that is already open keeps its cipher until its next key, as one of OpenSSL's would.
- **`ferry info` said to build with ipsec-mb** when the build had it, and the machine lacked it or had another release.
- **One replaced test was weaker.** `KeepsLittleOfWhatAFullSocketRefuses` had bounded the ciphertext that a full socket leaves behind. Its successor
  passed with a channel that encrypts all at once. `EncryptsLittleMoreThanAFullSocketTakes` bounds it again, by one room. The test of key changes had
  moved to OpenSSL as the peer, so ferry's writer no longer met ferry's reader in one; now it does. The decoder's changed test is as strict as before: it
  wants the right answer where the old one wanted a retry.

## Planted bugs

| Bug | Caught by an earlier test | By a new one | By the fuzzer, in 10 s |
|---|---|---|---|
| One nonce for all records | Yes | Yes | Yes |
| The nonce wraps at 256 | Yes | Yes | No: it writes too few |
| A change of key keeps the secret | Yes | Yes | Only since it compares the tags of equal texts |
| No tag is checked | Yes | Yes | Yes |
| None in a reader's window, where large payloads go | **No** | Yes | Yes |
| None on a change of key | **No** | Yes | Once in two tries |
| OpenSSL's verdict is ignored | Yes | Yes | Yes |
| Half of ipsec-mb's tag is compared | Yes | Yes | It has only OpenSSL |
| The reader goes on after damage | Yes | | Yes |
| Unverified bytes stay in the window | **No** | Yes | |
| All is encrypted while the socket is full | **No** | Yes | |
| A reply rides from an encrypted connection to a plain one | **No** | Yes | |
| Bytes that may change are not copied first | **No** | Yes | |
| An unsummed reply lands in place | Yes | | |

The tests here are `encryption_test` and the decoder's. The stories were not run against these bugs.

## Found, and left

- **ipsec-mb takes 12 MiB of addresses** in each agent, launcher and rank that encrypts. The least `ulimit -v` for one small Halcyon rose from between 195,000
  and 200,000 KiB to between 210,000 and 215,000, and is as before without that library. The refusal names the limit. To leave the library out under some
  limit would be one more rule, and would only move the edge.
- **ferry overrides a system's lists** of groups and cipher suites and its highest version, as it did before. It obeys the security level, the providers and
  `Protocol = -TLSv1.3`. `VerifyMode = Require` refuses it, with OpenSSL's obscure "session id context uninitialized".
- **At security level 4 the job's own etcd cannot run,** whatever `FERRY_ENCRYPT` says, since its key is of P-256. The job ends at once and names OpenSSL.
- **In FIPS mode the door of that etcd loses its list of groups.** OpenSSL refuses the whole text `X25519:P-256` for its first name, so a stranger may
  choose a slow group. The same list as numbers is accepted.
- In FIPS mode every primitive is the provider's, but ferry counts the nonces and expands the secrets, by HMAC. Whether that satisfies an auditor was not
  established. The signatures before the handshake and the datagrams use libsodium in any mode.

## Tried without a finding

Jobs had two or three machines, as addresses of one loopback, on three busy cores. The load was Halcyon, which checks every element. The FIPS provider was
that of OpenSSL 3.5.9, built from source and installed with `-pedantic`, under libraries 3.0.19 and 3.5.9.

| Trial | Result |
|---|---|
| FIPS mode on all machines, and beside machines without it; also with `--survive` and the job's own etcd | Verified. No process in that mode had loaded ipsec-mb |
| Security level 3, also with that etcd | Verified |
| Level 4; `fips=yes` without the provider | Refused, with the cause |
| Changed bytes and resets by nftables, with ipsec-mb, OpenSSL 3.0 and 3.5, and FIPS mode, alike and mixed | Eight runs, 2,100 changes and 1,100 resets. All verified |
| Among those: two under ASan, one with a new key after every third record, one just above the least `ulimit -v` | No report |
| A rank with 0 to 20 MiB of addresses left when it first dials, or with a full heap later | Right data, or `FERRY_ERR_NO_MEMORY` if the heap was full. All was well once memory came back |
| Four threads get while the rank forks 30 times | Right data |
| Both ciphers at either end of a mapping, 1 to 2,000 bytes | Nothing outside is touched, by this processor's code |
| All fuzz targets, and the build without OpenSSL | They build, and the second's `ferry info` says why it cannot encrypt |

By reading:

- A writer that has failed sends nothing of its room, which in a rank may still hold received plaintext. A channel whose handshake has failed cannot be flushed.
- A message that was queued before its connection was known to be encrypted is summed and perhaps masked. The decoder still takes the mask off.
- A write without a sum that goes on over a plain connection is summed there. If `can_lend` is wrong either way, that costs only a copy or a sum.
- The backlog is what `unsent` says before and after each flush, so the bytes around records cannot unbalance it.
- The traffic secrets and keys are wiped. The connection's shared key and the first nonce are not, and neither opens a record.
- ferry leaves no error in a rank's queue of OpenSSL errors. A handshake empties that queue, as any of OpenSSL's does.

Not tried: ARM, OpenSSL 1.1.1, a processor without VAES, another release of ipsec-mb, TSan, real links, and 2^22 records under one key.
