# A remote element to the left of a global array disagreed with its own number

**How it showed.** With no fault, `x - a` raised `ValueError` on every rank if `x` was `segment[0][0]` on one, and the number that it held on
another. It had worked until [the left operand stopped reading itself](lost_argument_leaves_ranks_behind.md).

**Cause.** The view used to arrive as a number. It now became an array without dimensions, which the ranks describe differently when they compare calls.

**Fix.** The global array gets its left operand as the view did, but where a loss keeps the ranks together (`_fetched` in `arithmetic.py`).

**Test.** `test_an_element_before_a_global_array_agrees_with_its_number`, in `Bindings.Python`. The 15,000 expressions that found this
all give what they gave before the regression.

**Cost.** None is known. Speed was not measured.

**Attack.** A reviewer who did not write it ran 240 expressions on two ranks with no fault: numbers, arrays, remote elements and remote rows
beside a global array, also with a different kind on each rank. Each gave the result, or the kind of error, that it gave before the regression.
