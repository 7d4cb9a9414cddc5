# Messages that never wait

## The problem

A pause of 3 s on node 2 got node 1 expelled, which was healthy. Its standard error was a full pipe. Its conductor wanted to say that node 2
did not answer, waited in that write, and answered no ping. The launcher printed in the same way, on the thread that reports deaths.

The rule: no thread that answers pings, or that a lease, a lane or a failover depends on, waits for output, a disk or a name.

## Options

| Option | Verdict |
|---|---|
| `O_NONBLOCK` on descriptor 2 | The flag belongs to the open file, which ranks and the user's shell share. It does nothing for a file on a hung server. |
| `poll`, and then write | A rank can fill the pipe between the two. A file is always ready. |
| spdlog's asynchronous logger | It covers only spdlog, and not a broken invariant, the lack of memory or the message of `std::terminate`. Its pool joins its thread at exit, which hangs on the same pipe. |
| A queue, and the caller waits up to 10 ms for the writer | It keeps the order with the ranks' lines. But a slow reader then costs 10 ms a line, and a lease may be 20 ms. |
| **A queue behind C's `stderr`** (`fopencookie`) | Chosen. Every print in the process goes through it, including those that are yet to be written. |

These were argued, and only the last was built.

The queue is a ring of 256 KiB that is taken at the start. When it is full the oldest lines go, since the pipe holds the first ones and the last
say why a process ended. One thread writes a line at a time, with every signal blocked.

## Last words

`exit`, `quick_exit` and `abort` wait for the queue for one second. An agent may not wait longer, because its end is the proof that lets others
go on. So a reader that stalls across an agent's end loses that agent's last lines, and the launcher still says how it ended. A launcher
whose job is over waits without limit, and takes signals again meanwhile. SIGKILL loses what is queued.

## The audit

Three agents ran under `strace -f`, with `FERRY_LOG=debug`, through the failure of a rank.

- **Output.** In each agent one thread wrote to descriptor 2.
- **Disk.** Apart from libraries at the start, they opened only files in `/proc` and `/sys/fs/cgroup`. The conductor used to read a rank's
  `/proc/PID/stat`, which takes a lock that `execve` holds while it closes files. It reads `status` instead. That comes from knowledge of
  the kernel, and has no test.
- **Names.** `ferry-agent` imports no resolver. It is given addresses as numbers.

One wait is left: the kernel may have to read the agent's own code back from a disk, or its memory from swap. The launcher also wrote
`--pid-file` on its main thread, [which was mended](bugs/hung_pid_file_blocks_launcher.md).

A tester who had not read this page ran jobs at `FERRY_LOG=debug` with standard error closed, all three streams closed, on `/dev/full`, and into a pipe without a
reader. Each ended with the status that `6bee394d` gave. An agent killed by SIGSEGV, SIGABRT, SIGBUS or SIGKILL was reported by that name. Ranks inherit no blocked
signal. In 40 runs of 40 on a crowded machine, a launcher's first line came before its rank's, and its last line after.

## Cost

One thread in each agent and launcher, which sleeps, and 512 KiB of addresses. A message can come a moment after a line that a rank printed later.

## Tests

`cli.UnreadStderr.*` and `cli.QueuedStderr.*`.

## The janitor's fork

Four janitors of a build with AddressSanitizer outlived a whole run of the tests, asleep in what looked like its allocator's lock. The launcher forks its janitor right after it
has started the writer, and that runtime, unlike glibc, does not guard its allocator across a fork. `queue_stderr` therefore returns only once the writer is running, after which
it never allocates. The cause is inferred, and there is no test: it showed four times in some thousands of jobs, and only there.
