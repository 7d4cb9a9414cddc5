# A second Ctrl-C at the end of `a += b` left the ranks with different arrays

**Found by** reading b208ffd2, and then reproduced: one SIGINT in the last round, and another at each later call in turn.

**How it showed.** One rank kept the old values for good, while the others had the new ones.

**Cause.** The update is computed into a second array, and after the last round each rank exchanges the two memories. An `except` clause did that for a rank whose handler had raised. A second exception inside that clause skipped it.

**Fix.** No code that must run after the round can be safe, since a handler may raise before any line. So the step is taken before it: the array gives up its memory and tiles, and keeps a question in their place. Whoever next asks for either, be it a get, answers that from the round's sums, which the library has stored in place.
The sums now count the items that are done, so the answer needs no list of survivors, which a later collective would change.

A third `try` was the other option. It only moves the window.

**Test.** `Bindings.PythonLoops`.

**Cost.** One more word in a round.
