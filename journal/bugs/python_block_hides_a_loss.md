# A Python block whose memory was lost went on giving its old values

**How it showed.** A block was open on an unmirrored part when that node died. After the next collective it still gave the values that it had, and
its end raised nothing. A collective promises to show other ranks' writes, and any since the block began were missing.

**Cause.** Catching up dropped every status that it could not wait out. The end of a block that had stored nothing asked nobody.

**Fix.** The block remembers `Lost` or `Expelled`. Each later use raises it, and so does the end, for the sake of plain views.

**Test.** `Bindings.PythonLossUnderABlock`.

**Cost.** Such a block raises even if nobody had written, since that cannot be known. `np.array(x)` still gives what it has.

**Attack.** A reviewer who did not write it only read this. Another passed such a tile to ten collectives, and found that
[its rank left them alone](lost_argument_leaves_ranks_behind.md). That is fixed.
