# A job whose log was silent at its first entry point had no heirs

**Found by** the script of [another bug](short_give_up_takes_memory.md), whose heirs never came.

**How it showed.** A job with `--etcd` reached `ferry_admit` just after its start. All ranks were killed later, and the job ended at once with its memory. A stopped launcher did the same.

**Cause.** The first door tells the log that the program wants ranks back. An agent said so only if the store had answered it lately. That door closes within a round, and a job that lacks no rank opens no other.

**Fix.** Only an admission needs the store to be up, since the next round waits for it. The wish is appended regardless, and lands when the store is back.

**Test.** `stories.first_entry_in_outage_leaves_no_heirs`.

**Cost.** None.

**Attack.** An independent test stopped the launcher, or stopped or killed etcd, around the first entry point, until 2 or 25 s after it. In all 10 jobs whose ranks were killed, during the outage or after it, every heir came. The 4 that finalized during the outage ended with 0.
