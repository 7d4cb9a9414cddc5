# A put of records wrapped an integer

**Found by.** A lead from an independent test of the clients.

**How it showed.** 2^40 + 5 arrived as 5 in a field of `int32`, where a plain integer raises `OverflowError`. Conversely, an empty list was
refused as integers or indices.

**Cause.** The check looked only at the type as a whole. And NumPy takes an empty list for floats.

**Fix.** Each field is checked, nested ones too. An empty list fits every type.

**What lost.** Strings are still cut to their length, and dates converted, as the installed NumPy does it: programs rely on the first.

**Test.** `stories.python_put_converts_or_refuses`.

**Cost.** None, unless the types differ.

**Attack.** An independent test put nested fields and fields with axes, with NumPy 1 and 2. Nothing wrapped, but [one good put was refused](python_record_put_refuses_fitting_values.md).
