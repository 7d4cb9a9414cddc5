# A machine that rounded differently ended the healthy job

**How it showed.** Every rank computed a density for itself, and passed it to `ferry.tasks(admit=)`. A fourth machine joined whose last bit differed. One step later all ranks got `ArgumentError`, which named neither rank nor item. A save did the same.

**Cause.** The state's checksum was part of the call's signature. A round can say only that signatures differ, and refuses all alike.

**Fix.** The first round of an entry point or a save now carries the checksum as a value, with each rank's time of arrival. That takes no further round while all agree. Otherwise the rank that has been there longest broadcasts its state, and a rank that has another does one of three things:

| It is | It |
|---|---|
| In Python, and its floats agree in half of their digits, measured by the item's largest element | Takes that state, in place, and warns once for the item |
| Otherwise, a newcomer | Fails alone. The others hear of it as of any death. Its launcher may start it again, with the job's state |
| Otherwise, one of the first processes | Makes all refuse the call, as before |

Each message names both ranks, and the item or the byte.

| Option | Why it lost |
|---|---|
| Overwrite the state in C and Fortran too | It is `const`, has no types by which to tell rounding from another step, and in Fortran is mostly a temporary from `transfer`. The program would go on with its own in silence |
| Take any difference in Python | A newcomer that lacks a parameter which the state does not name would go on adding wrong terms, and nothing would show |
| Let the majority win | Two newcomers would end the one rank that was there |
| Make a first process fail alone too | A state that differs by rank is mostly a mistake. The job would shrink to one rank, where it now gets an error that changes nothing |

**What is left.** First machines that round differently still get the error in C and Fortran. In Python, a small difference of large numbers, such as a residual, or an eigenvector's sign, counts as more than rounding. A number that is passed by itself, or in a tuple, cannot be replaced; it stays, and is compared again each time. Ranks that branch on what they have rounded can still part ways before any comparison, for which there is `ferry.agree`.

**Tests.** `stories.python_newcomer_rounds_differently` and `stories.newcomer_with_other_state_fails_alone`.

**Attack.** An independent test let a fourth machine join three: in C with another last bit, and in Python with a flipped vector and with a residual of 2e-13 for 1e-13. Each time the three finished with the exact sum and exited with 0. The fourth named the item or the byte, and exited with 1. Two other ways were open:

| A Python newcomer rounds | Before | Now |
|---|---|---|
| An argument, as in `a.fill(x)`, `a *= x` or `ferry.array(x)` | All ranks got `ArgumentError`, and the healthy job ended | If those that came first agree, it fails alone, and they finish the call. Their arrivals travel with the digest, so that costs no round while all agree |
| State that it computes on its way in | It was turned away at its first entry point, with no item named | It takes the recorded state, as at any later one |

`stories.newcomer_rounds_an_argument_differently` has both.

To let every newcomer take the state, and delete the tolerance, was weighed again. The state is not all that the program holds. A copy of some columns of a flipped eigenvector, or a number that was passed by keyword, keeps the newcomer's value. It would then add terms of mixed signs, and nothing would show.
Nor can its death be kept from the others, since the next step's shares by rank need the news. So such a machine still helps only until its state differs: `open.other_rounding_keeps_rank_out`.
