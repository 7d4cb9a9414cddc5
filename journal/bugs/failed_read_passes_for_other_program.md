# A passing error of the program's disk gave a rank up for good

**Found by** an independent test of the operator's tools. 9c759a98 has it too.

**How it showed.** The disk with a job's script gave errors for 2 s, and a rank died just then. The launcher said that the job was started with another program, and never tried again.

**Cause.** Code that cannot be read has another fingerprint, and any difference gave the rank up.

**Fix.** A difference only puts the start off. The launcher says so once, and compares again every 5 s. Meanwhile the job does not wait for that rank, as before.
A file whose start could not be read is no longer remembered as data.

**What lost.** Telling errors from changes. A disk that is being mounted again shows an empty folder, and no error.

**Test.** `stories.failed_read_passes_for_other_program`.

**Cost.** While a rank is kept out, its launcher reads the code every 5 s. If the old code is put back, the rank now returns.

**What is left.** The message still speaks of another program. If all ranks die during the errors, the job ends without heirs.

**Attack.** An independent test left an edited script in place, put it back after 22 s, and killed all ranks meanwhile. No other code was started, each refusal was logged once, the rank returned with the old code, and no job hung. An input that was edited during the wait was still refused. It then found [the same mistake with inputs](failed_read_passes_for_other_input.md).
