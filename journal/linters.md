# Linters, on new files only

**Problem.** Nothing checked format, types or the usual slips of shell scripts. The 1,042 source files of `6bee394d` were
to get no pass of any kind, and every later file was to be checked, also in a checkout without history.

## Which files are old

| Option | Verdict |
|---|---|
| `git diff --diff-filter=A 6bee394d` | Needs the history, which an archive or a shallow clone lacks. |
| That, and something else where it fails | Two ways, of which one is seldom tried. |
| A mark in each old file | It is a pass over all of them. |
| **A list, `scripts/lint-exempt`** | Chosen. It works anywhere, and a file that has been rewritten leaves it by the loss of one line. |

The price is that a moved file counts as new. Files are found with `find`, so one that is not yet committed is checked too.

## clang-tidy

The trial was every fourteenth C or C++ file of `6bee394d`, 54 in all, with `bugprone-*`, `performance-*` and a few more.

| Version | CPU | Result |
|---|---|---|
| 14, Debian 12's default | 416 s | It cannot parse libstdc++ 12's `std::ranges::subrange`, which code that only GCC compiles does use. |
| **22, also in Debian 12** | 185 s | It parses that. |

Version 22 made 870 findings. 538 were `performance-enum-size` and 265 `bugprone-unchecked-optional-access`, in a code base whose
invariants say when an optional is full. The next were `sizeof` times `sizeof` in layouts, assignments in conditions, tables
of strings, and empty `catch` blocks with a comment. Those checks are off. So are the checks of narrowing and widening, of
swappable parameters and of cloned branches, which were not tried. What stays on made about 20 findings in that sample, most
of them a needless copy or a move or swap that is not `noexcept`. The static analyser was not tried.

Findings in an old header must not count against a new file that includes it, and a new header must be checked even if only old
files include it. So there is no header filter, and each new header is checked as a file by itself, with the flags of a
neighbour. Two guesses were wrong:

- The neighbour can be a C file, and `<cmath>` was then not found.
- Forcing C++ on those flags mended that, but `tests/launcher/rig.h` then lacked the macros that its C++ neighbours are given.

So C++ is checked with a list of commands from which all other languages have been removed.

## The others

mypy is strict, but new code may call old code that has no annotations, and Zarr and h5py, which have no stubs here.
shellcheck runs at its strictest level, since a missing pair of quotes is only a note to it. `.shellcheckrc` names the five
notes that are off.

Each linter was shown a planted fault, among them one in a header, one in a script without an extension, and one in a file with
a space in its name. A new file that included an old header with findings was not blamed for those.
