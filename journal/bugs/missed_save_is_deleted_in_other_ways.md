# A missed save was deleted in three more ways

**How it showed.** An independent test of the mended saves let [the real save arrive late](missed_save_with_lower_number_is_deleted.md) again. It was
deleted if the job had gone back to its own save, if only a rank other than the first had looked, or if the disk was full.

**Cause.** Opening any save, even the job's own, made the whole folder count as seen. And the first rank tidied before the others had applied their
guard, and made room before it had applied its own.

**Fix.** A job that has found nothing gains nothing by opening its own save. Every rank applies the guard in a save's first round, before anything is
removed. So a job that is refused again and again also no longer leaves a folder behind each time.

**Test.** `stories.missed_save_is_deleted_in_other_ways`, which fails on `9c759a98` in all three.

**Cost.** Each rank opens the folder once more for each save, and one that has looked lists it three more times.
