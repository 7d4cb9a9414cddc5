# After a failover, an access that had ended still undid an atomic

**How it showed.** The tester who attacked [the first fix](ended_access_undoes_atomic.md) found it, and it is older than that. A repair copied a store of an open
access to the new mirror. The access ended while its own agent was paused. Another rank's fetch-add at the new primary saw the store, and was then overwritten.

**Cause.** An end whose put went into the node's own log returned at once. That is right only while the other copy has none of the stores.

**Fix.** If it may have some, the end waits until the put is mirrored. That is after a repair or a move, a write under the access, or an end that timed out.

**Test.** `AnAccessThatOutlastsARepair.StaysOpenUntilItsPutIsMirrored` and `UnderAnAccess.OneWhoseStoresTheMirrorHasStaysOpenUntilItsPutIsThereToo`.

**Cost.** Those ends take a round trip to the mirror. Not measured.

**Attack.** A tester who did not write it reran the three scenes that had shown it, in which the mirror has the store from a repair, a sum or a refused end.
The last now ends the access again when it is refused. All were right. So were accesses begun just after the mirror's death, though five of those six were copies,
and four more jobs under pauses and drains, of 100,000 rounds in all. The tests fail without the fix, and hold on two cores.
