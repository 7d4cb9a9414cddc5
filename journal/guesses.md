# Gets with a guess

**Problem.** With encryption `libarmci` was level with the best peer, and 1.7 times as fast without. Two thirds of its bytes are gets, and most of those fetch what the node
has fetched before. ARMCI has no seal, so no cache could take them. [An earlier page](legs-of-a-request.md#not-built) had put the gain at 7%, when a reply cost no cipher.

**Outcome.** The node keeps such pieces all the same. A get carries a fingerprint of the kept copy, and the holder answers "right" or with the bytes. At 4×8 that gains a third to a half.
**It gains only where gets repeat and find the same bytes,** as the benchmark's do. NWChem was not timed with it.

## The choices

| Question | Chosen | Lost, and why |
|---|---|---|
| How to know that bytes are the same | By their content | Versions. Programs store into ARMCI's memory through pointers, which no counter sees. Or a copy at the holder, to compare exactly: every lane that answers would need its own, under the same name |
| The fingerprint | Two rounds of NH under a fresh key. It took 1.5% of the cores, at both ends together | XXH3, for which collisions can be made. Poly1305, as in repairs: we expect it to cost as much as the cipher that it saves, and `libferry` has no libsodium |
| Where the guess waits | In a private copy, until the get ends | In the landing, which was built first. A reply to an earlier sending can overwrite that, and the bytes can then change back, so each route had to drop the guess before it sent again. In the cache: it can be evicted meanwhile |
| How the answer travels | As a status, which streams pass on like any other | A flag in the reply, which each route had to know |
| Who guesses | `libarmci` | Everybody. Other programs can seal, which spares the round trip too, and would pay for wrong guesses |

The holder does all that it does for any get, with its stripes, lease and witness, and only then compares. So the cache needs no coherence, and a torn line is only a wrong guess.
The key is expanded from 64 bits by a generator that is not cryptographic. That is enough for data that does not depend on it, and ranks trust each other.

## Figures

Thousands of operations a second, on a quiet Zen 3 of 32 cores. Each is one verified run of 2 s, and runs differ by 5% or more.

| `libarmci` | Without | With |
|---|--:|--:|
| 4×8, the first form | 178 | 236 |
| 4×8 | 187 | 276 |
| The same, keeping a piece after 3 requests, or 2, and not 4 | | 285, 246 |
| 16×16, one lane, in two series | 118, 115 | 115, 116 |
| 16×16 over 8 s, by lot | | 11% more |
| 16×16, two lanes, once hits paid for growth (below) | 136 | 149, 151 |
| 4×8 with blocks of even popularity, by lot | | level, within 1.3% |

[The final series](winning-back.md#all-together) has it beside the peers.

## A wrong guess of our own

At 16×16 it first gained nothing. The cache grew whenever a repeated piece found its set full, by up to 200 MB a second on each node, and a profile had 9% of all time in clearing those pages.
A short run there has too few hits to pay for them. So hits now pay for growth: one huge page for 64 hits in full sets.

## The review

Somebody who had not written it looked for a wrong answer, and found none.

**The bound.** With a random key, NH on halves of 32 bits collides with a chance of 2^-32 for bytes of equal length, and a second round with the key shifted by a word squares that (UMAC's Toeplitz
construction). Lengths are equal, since both ends hash `get.bytes`. Chunks share the key, which the proof allows: one chunk that differs is enough. Two steps have no proof: the generator, and XXH3 over the chunks' sums.
So the real generator was tried with halves of 8 bits, taken from either end of its words, on 2^26 seeds, and with 10 bits on 2^27. These are the collisions, as a multiple of the bound, for 8 low bits.

| Change | One round | Both |
|---|--:|--:|
| 0 to −0; the lowest bit; both top bits; a word's halves swapped | 1.00 | 0.96 to 0.99 |
| Two signs, of neighbours or 256 words apart; four signs | 0.50 | 0.23 to 0.26 |
| Two words swapped | 0.63 to 0.99 | 0.41 to 0.99 |
| Three neighbours, by 1, −2 and 1 | 0.49 | 0.32 |

No series exceeded the bound by more than its noise. The weak keys are those with a half that cancels the data's, and the bound counts them. But "however the bytes were chosen" was too much: NH is linear in either half,
so one can solve for two blocks that collide under thousands of chosen seeds, and reach about 2^-50. Only a longer seed would mend that, and ranks trust each other.

**A library?** None is as cheap. These are the least times in µs, on one busy core.

| | 16 KiB | 64 KiB | 256 KiB | |
|---|--:|--:|--:|---|
| Ours, with its key | 1.2 | 2.8 | 9.6 | |
| OpenSSL's Poly1305 | 1.4 | 5.2 | 21 | The one to take if ours must go. Its bound is proved, but needs a longer key than a get has room for beside its tag |
| Nettle's UMAC-64, with its key | 3.2 | 7.9 | 26 | A new dependency |
| OpenSSL's GMAC | 2.5 | 12 | 49 | |
| libsodium's Poly1305 | 4.5 | 23 | 95 | |
| XXH3-128 with a seed | 0.4 | 1.5 | 6.0 | One round of products. By its code, two signs in one lane pass about once in 2^33 |

Without AVX2 ours took 22 µs for 64 KiB, since every word was copied with a variable length. It now takes 6.

**What they cost where they do not help.** Two ranks of a node took turns, one with guesses, on a busy machine without encryption. This is the median of 61 ratios of the time of a get.

| | 16 KiB | 64 KiB | 256 KiB |
|---|--:|--:|--:|
| Eight blocks that change before each get | 0.94 | 1.02 | 1.13 |
| Gets that never repeat | 1.01 | 1.02 | 1.02 |
| Eight blocks that stay the same | 1.03 | 0.82 | 0.72 |

**The comparison.** `transfers` sent under half of the bytes that it counted, and `latency` a third. Both now send all. Letting each get begin further on was not enough, since long gets are cut at fixed addresses,
and their inner pieces repeat. Changing the bytes before every step would add a round trip to short gets, and would let a peer whose target is busy wait outside the clock. So short gets slide, and long ones are changed.

**The checks.** Half of the history check's drawn jobs now guess, and one thread repeats its gets. With a holder that takes every guess for right (`guess_is_not_compared`), one job broke ten rules, the simulator's first mixed seed failed,
and so did eight of Global Arrays' tests. No test noticed a right guess that skips its witness (`guess_without_witness`), since the only one with a frozen clock asked from the holder's own node. One of `Witnessed` now does. A fork, and a recall of the cache during a guess, were only read: the guess is a private copy, and any bytes will do for one.

## What is left

- The first 2 MiB count about a thousand requests. A program whose blocks come round more seldom than that never gets a hit, and so no larger cache.
- A block that is read often and changes as often costs a copy and two fingerprints in about one get of five.
- No counter says how many guesses were right.
