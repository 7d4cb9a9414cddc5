# Threads timed out on a mutex that kept changing hands

**How it showed.** `behaviour.crowd` failed on an overloaded machine: one of 160 threads got `FERRY_ERR_UNREACHABLE`.

**Cause.** Waiters poll in no order, and all holds of one rank count as one.

**Fix.** A thread that has waited for 20 ms goes before those of its rank that came later, and each of their turns extends its deadline.
To count every hold as a change, with no order, would let one thread that relocks keep another waiting for good. Strict turns from the start would cost a sleep for each.

**Test.** `stories.crowded_mutex_starves_threads`.

**Cost.** An attempt takes the rank's table of mutexes once more. That was not measured.
