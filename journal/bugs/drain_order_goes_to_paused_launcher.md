# `ferry drain` handed its order to a paused launcher

**Found by** a tester of the operator's tools. The release has it too.

**How it showed.** While machine 0's launcher was paused, no drain from there was taken, and the command blamed the view store.

**Cause.** The order always went through the lowest node that was up.

**Fix.** It goes through one whose launcher is not stopped. [A move that needs the paused machine still waits](drain_waits_for_paused_launcher.md).

**Test.** `tests/stories/drain_order_goes_to_paused_launcher.sh`.

**Cost.** If every launcher is stopped, the order is refused at once, and is not kept for later.

**Attack, by an independent test.** From a login node, with launcher 0 paused, --undo works, and a drain is refused for lack of word of node 0's room, as before.
