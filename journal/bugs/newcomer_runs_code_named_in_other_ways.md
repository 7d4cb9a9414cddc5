# A newcomer ran edited code that was named in `bash -c`, or in other usual ways

**Found by** an independent test of the operator's tools.

**How it showed.** A module was edited while the job ran, and a newcomer computed with it. The program was named in `bash -c '...'`, in `python3 -c 'import ...'`, or by a wrapper as
`~/steps.py` or `steps.py>>out`. Or the import followed a byte order mark or a backslash.

**Cause.** The search for a command's code did not look into the word after `-c`, knew neither `~` nor redirections, and read imports line by line.

**Fix.** That word is searched as a shell script and as a Python script. `~/` is expanded, words end at `<` and `>`, and joined lines are one.

**What lost.** Taking the word after a `>` for code too. A wrapper that writes a script so would get no rank back.

**Test.** `stories.newcomer_runs_code_named_in_other_ways`.

**Cost.** The files that are found so are read like all other code.
