# The second drain of drain, undo, drain was dropped while etcd was down

**How it showed.** By reading. The node would have been left in service.

**Cause.** The queue of unsent events dropped any event that it held already.

**Fix.** It keeps the first and the last of equal events.

**Test.** `store.EtcdLog.KeepsTheLastOfEventsThatRepeatInAnOutage`.

**Cost.** An event may be in the log once more, which is harmless.

**Attack.** A reviewer who did not write it read the change and its test, and found nothing. No variant was run.
