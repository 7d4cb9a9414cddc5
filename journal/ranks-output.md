# Keeping the ranks' output apart

Ranks inherit the launcher's standard streams. When all raised one exception, their tracebacks mixed letter by letter.

| Option | For | Against | |
|---|---|---|---|
| A file for each rank | Nothing stands between a rank and its file, so all that it wrote outlives any crash | Nothing to watch | `--output-dir` |
| Pipes, and a thread of the launcher that labels whole lines | As `srun --label` | Two descriptors a rank. What a killed launcher had not passed on is lost | `--label` |
| The same in the launcher's own loop | No thread | A pager that is not read would stop failovers | No |
| A terminal for each rank | C's `stdout` stays unbuffered | Linux has 4,096 by default, and programs would print colours into logs | No |
| Labels by default | Nobody needs to know of them | It changes what programs print, and hides prompts | No |

The thread writes whole lines, up to `PIPE_BUF` at a time, so several launchers may share a pipe. A slow reader holds the ranks up, as it
did before. At the end the launcher waits for it, but [not for ever once a signal has come](bugs/label_drops_output_after_warning.md). If the reader has gone, the ranks get SIGPIPE.
Any other failure to write must not kill them, so the lines are dropped, and the launcher says so at the end.
