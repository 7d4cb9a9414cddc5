# A partial sum was rounded though its target would have stayed in range

**How it showed.** An exact float held 1 - 2^24. In a phase, a rank on another node added two terms just below 2^24. No order of those
leaves the range, but the end gave `FERRY_ERR_INEXACT`. Without partial sums there was no warning.

**Cause.** A partial sum began at zero. The terms alone can reach twice the range, where odd multiples of the quantum are rounded.

**Fix.** An exact partial sum of floats or doubles begins as a copy of its block, and the slot keeps that base. So it takes only values
that the block would take in some order of the terms. The fold adds the difference, in an order that cannot round. An element that
still has its base's bits is left alone, which replaces the marking of untouched elements with -0.

We rejected counting quanta in integers, which gives nonsense instead of a rounded sum on overflow. We also rejected a budget for
each rank, which would send the hottest blocks home.

**Test.** `InPhase.APartialSumHasTheRangeOfItsTarget`.

**Cost.** Such a slot takes three blocks instead of two, and small segments get a third fewer slots of any kind. Taking one needs a get
of the block from its home, and the fold reads twice as much. Not measured.
