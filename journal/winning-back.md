# Winning back what encryption cost

**Problem.** With its defaults Halcyon made 1.4 times the best peer at 4×8 and 1.24 at 16×16, against goals of 2. `libarmci` made 0.97 and 0.86, against 1.4 and 1.2.

**Outcome.** Three changes stayed: [gets with a guess](guesses.md), two rules of polling, and a second lane at 16×16. **Every goal is still missed,** most narrowly `libarmci`'s at 4×8.
Each way to send fewer packets lost or gained nothing, and no standard cipher is quicker.

**How it was measured.** On virtual machines of 32 Zen 3 cores with emulated nodes, by `bench/engine-trial`, mostly [by lot within one run](cost-of-an-operation.md#how-it-was-measured) of 7 to 10 s.
`65fd2c3f` has the switches for ciphers and batches, and `a7e39b38` the last ones for polling. Both were rebased after they ran. Standard errors are 0.7 to 3%. Every run that is quoted verified.

## All together

`scripts/compare --quick`, three rounds by turns on a quiet host. Thousands of operations a second. The peers ran in the rounds of the new code, which is `f4162f1b` before its last rebase.

| | `7ab3c49b` | With the three changes | Over the best peer | Goal |
|---|---|---|---|--:|
| Halcyon 4×8 | 272, 281, 312 | 314, 310, 319 | 1.52, 1.53, 1.44 | 2.0 |
| With 200 µs of work | 171, 161, 178 | 185, 189, 190 | 1.28, 1.30, 1.32 | 1.5 |
| 16×16 | 162, 167, 164 | 160, 158, 169 | 1.17, 1.15, 1.19 | 2.0 |
| `4x4-crowded` | 221, 215, 242 | 235, 252, 240 | 1.61, 1.57, 1.59 | |
| `libarmci` 4×8 | 201, 173, 216 | 272, 287, 286 | 1.32, 1.41, 1.29 | 1.4 |
| With 200 µs of work | 136, 135, 149 | 167, 178, 172 | 1.16, 1.23, 1.19 | |
| 16×16 | 123, 120, 122 | 143, 149, 143 | 1.04, 1.09, 1.01 | 1.2 |
| `4x4-crowded` | 131, 127, 150 | 171, 190, 191 | 1.17, 1.18, 1.26 | |

Halcyon's gain is least in the quietest round, where it is 2%: the rules of polling mostly take away bad runs. Uniform traffic, `--full-precision` and NWChem were not timed again.

### With the design for uneven machines

`ed223b32` took turns with `fb17c317`, which has neither that design nor these changes. Thousands of operations a second, and after a slash the µs of CPU for each. The host held up the old code's first run.

| | `fb17c317` | `ed223b32` |
|---|---|---|
| Halcyon 4×8 | 245/121, 308/99, 320/97 | 284/108, 322/98, 294/106 |
| 16×16 | 154/142, 171/133, 171/128 | 146/176, 168/165, 154/178 |
| `libarmci` 4×8 | 191, 214, 222 | 259, 289, 293 |
| 16×16 | 120, 115, 127 | 127, 142, 139 |

**So Halcyon has gained nothing in all, and at 16×16 it has lost about a tenth of its rate, for a third more CPU.** The second lane explains about half of that CPU. [The rest was calls of MPI](where-the-rest-goes.md).

## Where the time goes

Percent of the samples, in one profile each.

| | Halcyon 4×8, quiet, with OCB | 16×16, one lane, on a busy host |
|---|--:|--:|
| Sending and receiving, without their copies | 24 | about 25 |
| The kernel's copies | 8 | 8 |
| The cipher | 9 | 17 |
| Our copies: gets, old bytes, the cache | 7 | 7 |
| Packing and adding | 10 | 7 |
| Polling and switching threads | about 18 | |
| Waking ranks, and their sleep | | 8 |

The rest is bookkeeping, in which no function has 1%. A task of 300 µs at 4×8 sends 3.3 messages, for which the kernel takes about 20 µs each. Twice the best peer would leave it 230 µs.
To get there it must lose all its polling and a third of the cipher, or nearly all its packets. The floor without a cipher is 81 µs.

On a host that took a quarter of the cores away, lanes did not poll at all, and 18% of the samples were where the kernel wakes a thread. That is why ferry suffered more there than the peers, which never sleep.

## Polling

A thread stops polling, for a time that doubles, whenever a yield takes a millisecond. But a rank meets such a yield beside its own busy lane too, and then slept for up to half a second on a core that nobody wanted.
Percent of the rate, against that rule:

| A rank with a core of its own stops | Halcyon 4×8 | With 200 µs | Beside 8 busy loops | Beside 32 | `libarmci` beside 32 |
|---|--:|--:|--:|--:|--:|
| Never | +2 | +13 | +20 | −5 | −22 |
| After three long yields in a row | +5 | +10 | +18 | −5 | −24 |
| For 4 ms at most | +1 | +8 | +12 | −5 | −16 |
| **If a third of its waits meet one** | +10 | +13 | +17 | −4 | −4 |
| A fifth | +9 | +6 | +7 | +2 | −3 |
| A ninth | +3 | +3 | −1 | −6 | −2 |

These are means of about 35 epochs each, so differences under 5 say little. The first three rows and the last three are two series. The rule must remember: with "in a row", one lucky wait cost three more time slices.
**The price** is about 4% where every core has a stranger.

A lane's waits include the time that its rank has the core, so they often passed a third of `FERRY_SPIN`, and it slept. It now has a rank's limit while its node's ranks have cores and wait briefly.
That gains Halcyon 3%, 4% with work or beside 8 loops, and `libarmci` 1 to 7%. Ignoring long yields in lanes gained nothing, and nor did polling while ranks wait long. Standing in at all times gave from −5 to +7%.

## Lanes at 16×16

Without a cipher a second lane had been [level](crew.md#the-number-of-lanes), so a node got four or one. With it the one lane is full, while a third of the cores idle.
Whole runs, in thousands of operations a second, and after a slash the µs of CPU for each:

| Lanes | 1 | **2** | 4 |
|---|---|---|---|
| Halcyon, 16 MiB a rank | 173/131, 178/123 | 195/147, 202/143 | 173/161 |
| 64 MiB, as in the comparison | 153/158, 159/156 | 164/167, 162/170 | |
| `libarmci` | 115; 140, 140 | 124; 149, 151 | 125 |

So it gains 2 to 13% for 6 to 16% more CPU. In the final series Halcyon gained nothing from it.

## The cipher

GB/s in records of 16 KiB, on a host that was not quiet.

| AES-128 | ipsec-mb 1.3, GCM | OpenSSL 3.0, GCM | libgcrypt 1.10, GCM | OpenSSL, OCB | libgcrypt, OCB |
|---|--:|--:|--:|--:|--:|
| One thread | 3.2 | 4.1 | 5.0 | 7.7 | 14.8 |
| Each of 32 | 3.3 | 2.7 | 3.3 | 4.5 | 8.5 |
| In a job, percent of the rate | 0 | −9 (`libarmci`) | −2 to 0 | | +6 or +7; +4 with work; `libarmci` +13 |

We found no library in Debian 12 that multiplies GCM's hash in 256 bits. OCB needs no such hash, but in a job it ran at about 4 GB/s, probably waiting for bytes that another core had written.
**We left it out:** TLS 1.3 has no suite with OCB, and the manual promises TLS 1.3 with GCM.

## What lost

Percent of the rate. The first column is a quiet run and a noisy one, where there were both.

| Idea | Halcyon 4×8 | 16×16 | `libarmci` 4×8 | 16×16 |
|---|--:|--:|--:|--:|
| One send for all that a turn has for a peer, at the price of a copy | −2, +2 | −4 | −1 | −4 |
| Replies ride with any request, however large | 0, +3 | −1 | 0 | +2 |
| A busy lane holds under 40 KiB for up to 600 µs | 0 | 0 | | +1 |
| Confirmations wait for each other, 200 µs or at 16×16 1 ms | −3 | −2 | | |
| Replies are decrypted into their landing | −2 | −1 | +1 | |
| Gets that miss the cache start early | −1 | | | |
| A rank yields before each get | +1 | | +1 | |
| *Unsound:* no range check | +1 | | | |
| *Unsound:* no old bytes are saved | +3 | | | |

We expected the first three together to save a fifth at 16×16, where the lanes never idle. We infer that a connection has too little to gather, and that a reply which rides leaves TCP to send an acknowledgement of its own.
A grant that was held and then rode on the other connection hung the job, which the trial mends.

**Not built:** one connection for all lanes of two nodes, which alone could make a claim's writes one batch, and by the profile would save about a tenth; ranks that serve while they wait; and a shorter fold, which takes 4% of these runs.
[A later round](where-the-rest-goes.md) tried the first.
