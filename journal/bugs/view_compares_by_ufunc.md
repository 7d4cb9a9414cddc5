# A remote view could not be compared with a sparse matrix

**How it showed.** With a current SciPy, `sparse == view` raised `ValueError`. No answer was wrong.

**Cause.** That SciPy leaves the comparison to the view, which called `np.equal` and so passed over the matrix's own method. Only the arithmetic operators acted as
they do on the view's copy.

**Fix.** The comparisons, `%` and the operators on bits do too.

**Test.** `test_every_operator_lets_the_other_operand_go_first` and `test_a_sparse_matrix_compares_truly_or_raises`, in `Bindings.PythonValues`.
