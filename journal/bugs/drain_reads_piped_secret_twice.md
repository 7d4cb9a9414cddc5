# `ferry drain` called a piped secret empty

**Found** by an independent test of the clients. The release has it too.

**How it showed.** `--secret-file <(...)` gave "is empty or cannot be read", in a job of several machines.

**Cause and fix.** The file was read once for each machine. It is now read once.

**Test.** `stories.drain_reads_piped_secret_twice`. **Cost.** None.
