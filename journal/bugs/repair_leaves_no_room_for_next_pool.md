# Open: repairs can leave no room for the next pool

**How it showed.** A recorded history on tight memory. A node crashed between two pools, and the new mirrors filled the others to the last page.
`ferry_tasks_begin` then gave `FERRY_ERR_NO_MEMORY`. Another test found that such a job cannot restore a segment that it has just saved and freed.

**Cause.** A mirror is built wherever it fits, and every later allocation needs room in both copies. So a job with *less* room, whose shards stay
unprotected, can go on where this one cannot.

**Fix.** None yet, and nothing was built. We weighed three ways.

| Way | Verdict |
|---|---|
| Repairs leave some slack | Small, but a mirror that fits is then not built, which breaks another promise. It does not help the restore |
| Keep a pool's room from one pool to the next | It helps neither the first pool nor the restore |
| After the loss of a node, an allocation that fits the primary but not the mirror gives up that mirror, and fences say `UNPROTECTED` | The one to try. It mends both, and the job is as it would be had the allocation come before the crash |

**Test.** `open.repair_leaves_no_room_for_next_pool` and `open.full_nodes_cannot_restore_what_they_freed`.

**Cost.** None.
