# Open: etcd comes back old to nobody

**How it showed.** A machine is paused and expelled, and the other goes on, and then ends. Then the etcd of --etcd is restored from a
backup. The paused machine wakes, finds itself a member, takes the other for crashed, and reads a value that was overwritten.

**Fix.** None yet. The script says what was tried or argued.

**Test.** [`open.etcd_comes_back_old_to_nobody`](../../tests/open/etcd_comes_back_old_to_nobody.sh), which is expected to fail.
