# `--pid-file` destroyed a device, a link or a pipe

**Found** by an independent test of plain use. The release has it too.

**How it showed.** As root, `--pid-file /dev/null` would replace that device by a plain file, and remove it at the end. It was shown on a device of the test's own.

**Cause.** The draft is renamed over whatever has the name.

**Fix.** `ferry run` refuses a name that is anything but a plain file. Links count too, since `/dev/stdout` is one, and may lead to a plain file.

**Test.** `stories.pid_file_replaces_device`. **Cost.** A link used to be replaced without a word, and is now refused.

**Attack.** An independent test named a link, a dangling link, a pipe and a folder: each was refused and left as it was. A stale plain file and a path through a linked folder worked.
