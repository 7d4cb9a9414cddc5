# `ferry run` split arguments in square brackets

**Found** by an independent test of the clients. The release has it too.

**How it showed.** `ferry run -- prog '[0.5,1.5]' '[]' '[Na+].[Cl-]'` gave the ranks `0.5 1.5 'Na+].[Cl-'`. The job computed on other input, and exited with 0.

**Cause.** CLI11 reads `[a,b]` as a list for any option that takes several values, and the program was such an option.

**Fix.** CLI11 only counts the program's words. They are then taken from the end of the command line.
Turning its `allow_extra_args` off was not tried: by its source, a positional then takes just one word.
The other options with several values take names of benchmarks, or URLs (where that switch is off).

**Test.** `stories.program_gets_its_arguments_as_typed`. **Cost.** A command that counted on the splitting gets one word.

**Attack.** An independent test ran 150 random command lines with brackets, quotes, empty words, `--`, `++`, `--help`, names of subcommands and bytes that are not UTF-8, after seven forms of options. All arrived as typed.
