# Declared inputs

## The problem

A newcomer that has read other input than the job spoils the answer without a word. The launcher used to guess what the inputs
were: files that the command names, files in folders that it names, inotify, `/proc/PID/fd`, and an inventory of shared disks.
That took 720 lines and a dozen mended bugs, and still erred both ways. One open script showed a wrong sum, and three showed
refusals for files that no rank needed. inotify says neither who has read nor what became of the bytes, so
[no further guess could close both](bugs/sound_newcomer_is_refused.md).

## The rule

A rank works only if its declared inputs are, byte for byte, what the job's first ranks had. Under `--survive`, the first entry
point fails until they are declared, even as none. A default of none would have turned every input that was guessed right
into a silent wrong answer.

The ranks compare, and the launchers do not. The first ranks agree on a list of names and digests, which goes into the record
of each entry point. So a late machine is judged as an old one is, and the meeting carries nothing of it. First ranks that differ find
the file by halving the list, with one small round for each step.

## The time between reading and declaring

A digest proves nothing about what the program read a moment earlier or later. So it counts only if the file has been
still from the start of the process to its first entry point. After the declaration, two looks at inode, size and ctime show that without any clock. Before
it, the ctime of the file and of each link on the way to it must be older than the process.

| Weighed, and not built | Why |
|---|---|
| Only "declare before you read" | Scripts read their settings in their first lines, and nothing would tell of the mistake. |
| Counting from when the library is loaded | A wrapper could then copy the input in and `exec`. But Python reads before `import ferry`, and a wrapper reads too. An error on the first day is better. |
| The launcher takes the digests | It cannot know what a call will name, or what a wrapper sets. |
| Refusing a newcomer whose input changed as it started | The file may be right now, as after a repair. So it ends as in a crash, and the next process has a clean view. |
| Comparing a missing input as missing, with a warning | That was built first, for optional files. But a misspelt name then left the real file unchecked. A program that declares such a file only if it exists is as safe, since the lists then differ. |

## Folders that are swapped

The folders above an input were not looked at, since their times change with every new file, such as a log. That overlooked that a folder has two.
A new file sets both. A move sets only its ctime, and the mtime of the folder above. So a folder on the way, or on the way to where a link leads, counts as changed if it shows just that since the process began.
`stories.swapped_folder_hides_what_was_read` has three swaps, and folders that only get new files.

The folder above is asked too, so that a `chmod` alone stops no job. A `chmod` beside a new file does, aloud. This is looked at only once: a folder that was moved before the start, and gets a file later, would seem to change between two looks.
To count every folder with a new ctime whose parent has a new mtime would leave no gap. But it stops each job that writes a log beside its input while anything is made one folder up.

**A move is not alone in leaving those times.** An overlay that copies a folder up, and `tar`, put the mtime of the folder above it back. So in a container a log beside the input
could stop a job every time: 6 of 6 such layouts were refused, and none before this rule. Both leave an entry that was born since the start, and a folder with one now counts as busy
(`stories.new_file_on_overlay_passes_for_a_move`). Passing over all folders on an overlay would have missed swaps there, and still refused `tar`.
`chmod`, `chown` and `cp -a` onto folders that exist leave nothing that tells them from a move: `open.chmod_passes_for_a_move`. A disk that keeps no time of birth still refuses `tar`.

A mend was built and taken back: no folder counts as moved if the one above has an entry that was born since the start. The script passed, and so did the story of the swaps.
But `mv data old; mv next data; touch output` was then accepted, which trades a loud refusal for a wrong answer. The story has that swap now.
Only a look before the process starts could tell the two apart. The launcher could take it, but it does not know what a call or a wrapper will declare, and must not wait for an input's disk.

## Many ranks, large files

A machine's ranks take turns under a lock on a file in the launcher's memory, and leave their digests there. One is used only
if its reading began after the user's process did, since a write through a mapping need not change a ctime. So a machine reads an input once or twice for
each batch of processes. Nobody waits for a paused holder for longer than `FERRY_EXPEL` and the input at 10 MiB/s. Every rank
still looks at every file twice. Every machine must read, since its copy may be the stale one.

The record is written at each entry point, so a folder of more than 1,000 files is one line in it. A refusal then names the folder.

## Lists

Commas, colons, semicolons and blanks all part names, but the longest run that names a file wins. A name that is missing is an error.

## What is left

- A program that declares too little, or reads an input that has changed since its first entry point.
- Before the declaration: a folder above it that is swapped and also gains or loses a file (`open.swapped_busy_folder_hides_what_was_read`), or a change within the difference between the
  clocks of a machine and its file server. Declaring first closes these.
- A wrapper that reads the file and starts the program as a child. The child's start is what counts.
- Code is still guessed. `open.late_machine_meets_built_program`, `open.rewritten_script_keeps_newcomer_out` and
  `open.edited_script_that_nobody_ran_refuses_newcomer` are refusals for that.
