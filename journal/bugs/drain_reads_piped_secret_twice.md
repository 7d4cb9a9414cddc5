# `ferry drain` called a piped secret empty

**Found** by an independent test of the clients. The release has it too.

**How it showed.** `--secret-file <(...)` gave "is empty or cannot be read", in a job of several machines.

**Cause and fix.** The file was read once for each machine. It is now read once.

**Test.** `stories.drain_reads_piped_secret_twice`. **Cost.** None.

**Attack.** An independent test drained nodes of jobs of three machines with the secret on standard input and in a named pipe, and waited for the end. A wrong secret and an empty pipe each gave their own error.
