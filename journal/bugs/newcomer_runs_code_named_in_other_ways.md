# A newcomer ran edited code that was named in `bash -c`, or in other usual ways

**Found by** an independent test of the operator's tools.

**How it showed.** A module was edited while the job ran, and a newcomer computed with it. The program was named in `bash -c '...'`, in `python3 -c 'import ...'`, or by a wrapper as
`~/steps.py` or `steps.py>>out`. Or the import followed a byte order mark or a backslash.

**Cause.** The search for a command's code did not look into the word after `-c`, knew neither `~` nor redirections, and read imports line by line.

**Fix.** That word is searched as a shell script and as a Python script. `~/` is expanded, words end at `<` and `>`, and joined lines are one.

**What lost.** Taking the word after a `>` for code too. A wrapper that writes a script so would get no rank back.

**Test.** `stories.newcomer_runs_code_named_in_other_ways`.

**Cost.** The files that are found so are read like all other code.

**Attack.** An independent test tried to break the fix.
`bash -c 'make && exec ./p'` got its ranks back.
Unlike at `57b06b91`, none is started again if the text rewrites an older script by `> env.sh`, rebuilds an older helper program, or names a later script that is edited.
The first has been mended since: blanks after a `>` are dropped, so a bare word there is no code (`stories.written_script_keeps_newcomer_out`). The rest is [still open](sound_newcomer_is_refused.md).
