# A sum of NaNs had different bits on the two paths

**How it showed.** The same scaled accumulate of `-nan` into `nan` gave one in shared memory, and the other through the agent.

**Cause.** Of two NaNs, x86 keeps the first operand. The compiler ordered the operands differently in the two loops of `sweep`, and the two
paths cut a row differently, so an element fell into different loops.

**Fix.** Every addition, plain, exact or packed, turns a NaN into the one quiet NaN. That also holds across processors and in any order of
the terms, which keeping the old payload would not. Scaling needs nothing, since its result is always added.

**Test.** `OnEveryPath.EverySumThatIsNoNumberIsTheSameNaN`.

**Cost.** A comparison and a blend for each vector. A NaN's sign and payload do not outlast an accumulate, or a sum in an allreduce.

**Attack.** A reviewer who did not write it ran the reproducer, and read the scaled, packed and merged additions and the fold.
Each ends in an addition that gives the one NaN. The history check still compares to the bit. Nothing broke.
