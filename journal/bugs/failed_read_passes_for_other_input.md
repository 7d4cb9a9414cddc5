# Open: a passing error of an input's disk bars later newcomers

**Found by** an independent test of [the same mistake with code](failed_read_passes_for_other_program.md). The release compares no inputs.

**How it shows.** A named input cannot be read for a moment, just as a rank dies. Every later newcomer of that machine is refused, though the file has never changed. No answer is wrong.

**Cause.** `digest_of_file` hides the error, and `InputWatch` remembers a difference for good.

**Not tried.** A failed read should make the file suspect for that start alone. Merely to read it again at each start will not do, since ranks that are on their way take the launcher's reading for their own.

**Test.** `open.failed_read_passes_for_other_input`.
