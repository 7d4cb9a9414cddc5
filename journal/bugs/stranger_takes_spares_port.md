# A stranger could take the ports that a spare held for its member of etcd

**How it showed.** By reading, and then in a test. Any user of a spare's machine could listen at the two ports that it held. The spare could then
not replace a member that had died.

**Cause.** The ports were bound with `SO_REUSEADDR`, so that the member could listen there later. That shares a port with anybody, as long as
nobody listens.

**Fix.** A held port has `SO_REUSEPORT` instead, which the kernel allows only to the same user (`hold_port` in `net/socket.cpp`).

**Test.** `Leaving.AStrangerCannotTakeASparesPorts` fails without the fix.

**Cost.** None. Whoever takes a port of `--port` before the launcher has it can still keep the job from starting.

**Attack.** A reviewer who did not write it read it and ran its test. Another job of the same user cannot share the port either, since a port is
first taken without `SO_REUSEPORT`.
