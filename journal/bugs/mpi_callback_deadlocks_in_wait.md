# An MPI operator that called ferry hung a wait

**How it showed.** A program began `MPI_Iallreduce` with an operator of its own, which called `ferry_get`, and then entered `ferry_barrier`. The rank hung.
The last release ran that program.

**Cause.** [ferry's waits probed MPI](mpi_send_hangs_in_ferry_barrier.md) whenever they looked at their clock, and most hold the lock of the rank's ops just then.
MPI ran the operator in that probe, and the get waited for the lock that its own thread had.

**Fix.** Only a wait for other ranks can depend on MPI, since agents do not use it. There are five: a round, a pool's nap, a value, a mutex and a thread's turn at one. Those probe, with no lock held, and the clock no longer does.
The outer call's deadline is set aside meanwhile, and a call within the callback does not probe again.

| Option that lost | Why |
|---|---|
| Refuse calls while the thread probes | An operator can return no error, so the hang would become a wrong sum. It also costs every call a look |
| Probe in every sleep, with the lock of ops dropped | A transfer that sleeps may be half issued, or have its turn at some bytes. The inner call would wait for that. And a get in an operator that `MPI_Wait` runs would call MPI from within MPI |

**Test.** `stories.mpi_callback_deadlocks_in_wait`, and `MpiMovesOn.ThoughItsCallbackCallsFerry` for a round, a value and a mutex.

**Cost.** While a transfer or fence waits for a silent node, that thread's MPI messages wait too, as in the last release.

**What is left.** After an inner call, `ferry status` names the outer wait after that call. An operator that itself waits for a mutex or a value, and is run by the program's own MPI call, probes MPI from within MPI.
