# GCM in vectors of 256 bits

**Problem.** The cipher took 15% of Halcyon's samples on Zen 3, and 30% of those of large transfers. Those processors have vector AES and vector carry-less multiplication, but no AVX-512, and OpenSSL and
ipsec-mb have vector code only for AVX-512. [No library in Debian 12](winning-back.md#the-cipher) does better.

**It was taken out again.** It gains Halcyon 4 or 5% and `libarmci` 11 to 15%, on one family of processors. For that, every user's traffic there would rest on cryptography that no library's readers have seen,
and that CI runs in no whole job. `5aac5c9d` has the code. The way to this gain is a library that has it. The rest of this page is as it was written for that commit.

**Outcome.** `net/tls/vaes_gcm.cpp` is the same AES-128-GCM for just those processors. It is about twice as quick, and its bytes are the same, so machines may differ.
**The price** is 300 lines of cryptography that are ours to keep right. With AVX-512, without VAES, and in FIPS mode, nothing has changed.

## What it gains

On virtual machines of 32 Zen 3 cores, [by lot within one run](cost-of-an-operation.md#how-it-was-measured) of 5 to 8 s. Every run verified. The first series had a draft with the same inner loop.
Percent of the rate, against ipsec-mb 1.3. Standard errors are 1 to 2, and 2.5 at 16×16.

| | First series | Second |
|---|--:|--:|
| Halcyon 4×8 | +5 | +4 |
| With 200 µs of work | +5 | |
| 16×16: two lanes; one | +5; +10 | |
| `libarmci` 4×8 | +11 | +15 |
| Blocking gets of 64 KiB; of 256 KiB | | +23; +28 |
| Blocking puts of 256 KiB | | +3 |

| GB/s in records of 16 KiB: to encrypt; to decrypt | ipsec-mb | Ours |
|---|---|---|
| Zen 3, one thread, on two hosts | 4.1; 4.2 and 3.3; 3.4 | 7.5; 7.4 and 7.5; 6.9 |
| Each of 32 | 2.1; 2.3 on both | 4.1; 5.9 and 4.6; 5.1 |
| Zen 5, where ipsec-mb has AVX-512 | 16; 17 | 9.6; 9.6 |

Puts gain little. We infer that they wait for memory, whichever cipher reads it.

## The options

| Option | |
|---|---|
| A newer library | We know of no release of OpenSSL with such code. BoringSSL has it, but promises no interface, and Debian 12's is older |
| The kernel's TLS | Recent kernels have the code, but their records leave no room for [our checked lengths](encryption.md#what-failed), and the timing machines lack the module |
| OCB | No quicker in a job than this is, and no part of TLS 1.3 |
| Ours for AVX-512 too, and no ipsec-mb | One dependency fewer. But a library that many have read is worth more, wherever there is one |
| Prefetching 2 KiB ahead within the cipher | −2 to +2%. We had blamed OCB's small gain on bytes that another core had written |
| Copying each record and encrypting it in place, in place of a reply's whole snapshot | −2 to +4% |
| No snapshot, which our code could promise to do without | +3 and +9% on gets of 64 and 256 KiB, and +3% on `libarmci`. It would be a second way to send, for one kind of processor |

## Why it can be trusted

- It has no table, and no branch or address that depends on a key or on data. Its keys are wiped when it ends.
- Nonces, the change of keys, and the rule that nothing is delivered before its tag holds are in `records.cpp`, as for the libraries.
- `tests/encryption/cipher_test.cpp` gives all three ciphers a published vector, compares them with OpenSSL at every length up to 2,100 bytes and at others up to 70,000, cut at random, and changes every bit of a record.
  Another test puts their buffers beside unmapped pages. These run on any processor with VAES. **Whole jobs use it only on one without AVX-512.**
