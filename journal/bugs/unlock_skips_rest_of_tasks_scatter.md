# An unlock's fence passed the rest of its task's scatter

**Found by** somebody else's attack on [keeping that rest](pause_fails_pool_with_scatters.md), which had caused it. No release has it.

**How it showed.** A visiting task's scatter timed out halfway, the task unlocked a mutex, and all ranks died. Heirs read 86, 86 and 85 with `FERRY_OK`, where 86 had been fenced. A plain fence had done the same, and had been mended by then.

**Cause.** Only the calls that are named flush and fence added the rest first. An unlock fences by itself. By reading, a signal passed the rest too.

**Fix.** Every call that writes, locks or unlocks adds its thread's rest first, at the one place where all of them look their target up. If it cannot, the call is refused with `FERRY_ERR_UNREACHABLE`.

**What remained.** The rest still belonged to its thread's task, which was [another bug](fence_skips_rest_of_other_tasks_scatter.md).

**Cost.** Each write reads one more thread-local word.

**Test.** `stories.unlock_skips_rest_of_tasks_scatter`.
