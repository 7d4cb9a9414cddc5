# A newcomer repeated a store through a pointer

**How it showed.** Between `ferry_admit` and `ferry_tasks_begin`, each rank updates its unmirrored part through `ferry_pointer`. A rank dies in
the pool, and its node lives on. The successor passes the same lines on its way into that pool, so the update is made twice, without any error.

**Cause.** A pool has no door if any rank has written since the entry point. That went by the library's calls, and a store is none.

**Fix.** A rank that has a pointer into a live segment counts as having written. A newcomer that asks for one on its way into a pool is
turned away, as for a put; that needs a program in which only the dead rank had one.

**Cost.** A program that only loads through its pointers also gets its newcomers a step later. Comparing the bytes instead would read all of that
memory twice in each step.

**Test.** `Entry.write_before_pool.pointer`.
