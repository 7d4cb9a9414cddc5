# NumPy could no longer compare a list of remote elements

**How it showed.** `np.array_equal([segment[0][0], segment[1][0]], [7, 7])` raised a `TypeError`. It had given the right answer before
[the fix for listed handles](listed_handle_is_called_unequal.md).

**Cause.** NumPy reads such an element twice, and takes an error from the second read for "unequal". So that fix refused them all.

**Fix.** The second read is given the value of the first, and cannot fail (`_keep_element` in `swallowed.py`).

**Test.** `test_single_elements_in_a_list_are_read_once_and_compared` in `Bindings.PythonValues`.

**Cost.** It is still refused where the conversion itself might fail: for long doubles, for integers that no double holds, and beside anything
but numbers. Each such element has the lists looked through once. Speed was not measured.

**Attack.** A reviewer who did not write it compared 3,168 lists with elements of eleven types, NaN and infinity among them. 264 were
refused, and the others got NumPy's answer. No kept value showed after a put.
