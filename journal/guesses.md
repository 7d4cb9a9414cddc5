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

## What is left

- The first 2 MiB count about a thousand requests. A program whose blocks come round more seldom than that never gets a hit, and so no larger cache.
- A block that is read often and changes as often costs a copy and two fingerprints in about one get of five. That was not timed.
- Rows of `scripts/compare` that get the same bytes again and again, such as `transfers` and `latency`, now partly time guesses. `FERRY_CACHE=0B` gives the old meaning.
