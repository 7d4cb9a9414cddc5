# An heir got another array's values

**How it showed.** An independent test of the operator's side named `density` at an entry point, replaced it by `density + 1`, computed a third array, and killed all ranks.
The heirs read the third array under the name `density`. Heirs are new since `9c759a98`, so a fix brought this.

**Cause.** Python hands the memory of an unreachable array to the next one of its kind. That was safe while only newcomers read the record, at an entry point. An heir reads it at any time.

**Fix.** An array that an entry point has named is never handed on. It is freed, and an heir that reads it gets an error. Keeping it until the next entry point would save its values, but a
program that fits today could then lack room.

**Test.** `stories.heir_gets_other_arrays_values`.

**Cost.** One allocation more for each named array that is replaced.

**Attack, by an independent test.** Only read the change.

**Another independent test.** After 300 replacements, a named array and one nested in a dict and list gave BoundsError, and an untouched one its values.
