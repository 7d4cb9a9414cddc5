# A warning killed an heir at once

**How it showed.** In an independent test of the operator's side, `ferry run` got SIGTERM while an heir, which caught that signal, was copying the job's memory. The heir was killed.

**Cause.** A warned launcher kills the newcomers that wait, since they have done nothing yet. It counted heirs among them.

**Fix.** Once no rank is left they get the signal as ranks do, and a second one ends them.

**Test.** `stories.warning_kills_heir_at_once`.

**Cost.** None.

**Attack, by an independent test.** Only read the change.

**Another independent test.** A second SIGTERM ended the job at once with 143.
