# A Python newcomer was refused for passing what it had been given

**Found by** an independent test of b208ffd2.

**How it showed.** An entry point named two arrays with the same tiles, the default for one and chosen for the other. Every newcomer "differs in the shapes, types or tiles", so three kills, seconds apart, ended a job of three.

**Cause.** A load keeps such arrays alike, by taking the tiles of both for chosen. `catch_up` shared that code, and so changed a flag that the entry point then compared.

**Fix.** Only a load, which cuts arrays anew, makes that change. `catch_up` builds exactly what was described. Names, which a save and an entry point both lost, now travel in the part that is not compared, behind the lists that b208ffd2 indexes, so it still opens these saves.

**Tests.** `stories.python_newcomer_passes_what_it_was_given` and `Bindings.PythonNames`.

**Cost.** None.
