# A child that had no copies yet crashed if it forked

**How it showed.** The tester who attacked [the fix for new children](signal_in_new_child_writes_to_rank.md) found it, and that fix had caused it. A child forked in a signal handler before its own
fork had returned, or after `_Fork`, and crashed. It had touched no buffer.

**Cause.** Its fork tried to copy the buffers, whose pages it had not inherited.

**Fix.** Only the process that owns the buffers copies them.

**Test.** `Lifetime.AChildWithoutCopiesMayFork`.

**Cost.** None.

**Attack.** A tester who did not write it reran the scripts of this and six earlier bugs with forks, and all passed. The new test fails without the fix, and passed 30 times in 30 on two cores.
Buffers kept their bytes, and stayed private, in a child that started a job of its own and forked again, and in programs that called `daemon` before or after `ferry_init`. Under `ferry run`
a child's `ferry_init` is refused unless it clears its environment. One case remains, and is not fixed: the owner is known by its process id. So if a rank is process 1 of a container, and makes a child
in a new PID namespace with a bare `clone`, that child is process 1 too, and still crashes if it forks. The rank is unharmed.
