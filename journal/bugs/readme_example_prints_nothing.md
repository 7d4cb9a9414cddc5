# The README's example printed nothing if node 0 died

**How it showed.** `examples/power.py` survived the crash of node 0, printed no answer, and exited with 0.

**Cause.** Only rank 0 printed. `hartree_fock.py` and the Slurm guide chose the first survivor, which could die before it had printed.

**Fix.** They, and `gram.py`, print from a pool of one task, which is run again if its rank dies before it has finished. The examples in C and
Fortran stopped with an error when a rank failed, so they were never silent. The one in Fortran [now survives](gram_examples_stop_at_a_fault.md).

**Test.** `Example.PrintsThroughACrash` kills the very rank that is about to print.

**Cost.** A rank that dies just after it has printed makes the line appear twice.

**Attack.** A reviewer who did not write it killed each of the three nodes in turn, in separate runs of the example, and the answer was printed each time.
