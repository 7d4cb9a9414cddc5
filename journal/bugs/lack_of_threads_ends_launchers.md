# At the limit on threads, one crash or one warning ended every launcher

**How it showed.** A job's user had reached `ulimit -u`, as a program with a growing pool of threads may. Then one machine crashed, or was
warned. Each other launcher said "Resource temporarily unavailable" and exited, and took its nodes and their memory with it.

**Cause.** A launcher starts threads when something happens: to look into the folder, to call the members of etcd, and to follow the log to
another store. A refusal was an exception that nobody caught, and all launchers meet it at the same moment.

**Fix.** Work that cannot have a thread is done in the launcher's loop (`base/sys/background.h`). A store must have one. It gets that of the
store before it, and `JobStore::go_on_in` waits if another process has been quicker.

**Test.** `WithoutThreads.LaunchersOutliveTheCrashOfAKeeper` fails without the fix, with the log in the folder and in etcd.

**Cost.** Only at the limit. The loop then stands still while it does such work or waits, and takes no signal meanwhile. A spare cannot start a member.

**Attack.** A reviewer who did not write it read the fix and ran the launcher's tests, but tried no further case. It found nothing.
