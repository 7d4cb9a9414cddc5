# Open: pool takes room of group

**How it showed.** K11's rest. Three nodes have room to mirror a group's segment again after one crash, but not while a pool is open. The
memory then has one copy until the pool ends, which may be the whole run.

**Cause.** growth_that_spares_repairs (lib/tasks/ledger.cpp) does not count the segments of groups.

**Fix.** None yet. The script says what is known.

**Test.** [`open.pool_takes_room_of_group`](../../tests/open/pool_takes_room_of_group.sh), which is expected to fail.
