# Open: slow mirror never sheds

**How it showed.** K50. One machine of four has a link of 30 Mbit/s, a tenth of the others'. Nobody writes to the memory that it serves, but
it mirrors memory that is written, and holds those writes up. It never sheds.

**Cause.** Shedding::is_suspect goes only by the lag of the node's own mirrors.

**Fix.** None yet. The script says what is known.

**Test.** [`open.slow_mirror_never_sheds`](../../tests/open/slow_mirror_never_sheds.sh), which is expected to fail.
