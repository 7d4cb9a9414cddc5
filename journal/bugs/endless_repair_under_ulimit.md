# A repair began again for ever under `ulimit -v`

**How it showed.** Each node had room for a copy in sum, but no gap for its largest segment. The shard never served again.

**Cause.** The node declined, saw that it had room, and offered it again at once.

**Fix.** A decline says whether room explains it. After one that it does not, the node waits two leases with its next offer, and twice
as long each time, up to twice `FERRY_EXPEL`.

**Test.** `Room.CopiesThatKeepFailingAreTriedEverMoreRarely`.

**Cost.** Room that comes free may be used up to that much later.

**Attack.** A reviewer who did not write it read the fix, and ran its reproducer and its scenario again after writes had been made to
wait for two more tries. The shard still goes on alone in the end.
