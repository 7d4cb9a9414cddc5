# A secret that others could read or guess was accepted

**Found by** a tester of the operator's tools. The release has it too.

**How it showed.** `ferry run --secret-file` took a file of mode 666, or of one letter.

**Cause.** It checked only that the file was not empty.

**Fix.** It demands 16 bytes, and that neither the group nor others can read or write the file (`cli/secret_file.cpp`). A folder above it that only its owner
can enter is enough, and pipes pass. `ferry drain` takes any file, since it only repeats what the job has.

**Test.** `tests/stories/guessable_secret_is_accepted.sh`. `restored_etcd_hides_rejoined_machine.sh` now makes its secret under `umask 077`.

**Cost.** Such files must be made anew. The command in `docs/clusters.md` has always made a good one. Length is no proof that a secret is random.

**Attack, by an independent test.** Pipes, /dev/stdin and mode 400 work. 440, 640 and 444 are refused, which are usual for secrets mounted in containers. 32 zero bytes, "x" with 20 blanks, and a private hard link to a readable file still pass.
