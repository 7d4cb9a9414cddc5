# A rank's death stopped its launcher while the program's disk hung

**Found by** an independent test of the operator's tools. 9c759a98 has it too.

**How it showed.** The shared disk with a job's script hung, and a rank died. Its launcher then ignored a warning. After the loss of any other machine the job stalled, though its log was in its own etcd.

**Cause.** The launcher's one loop read the program's files, to compare them before it started a newcomer. That loop also takes signals, and tends the job's etcd.

**Fix.** A thread of its own reads the code, and looks for the named data. The loop waits 0.1 s for it, and then goes on and asks again in each turn. Only with a fresh answer does it go to that disk itself, to start the rank.
Meanwhile the agents still expect the vacant ranks, so the memory stays for heirs. The list of files that are known to be data is now shared by all threads, since a newcomer would take a second look at one for its own reading.

**Tests.** `stories.hung_program_disk_stops_launcher`. `stories.heir_waits_for_program_disk` guards the heirs.

**Cost.** A thread for each start of newcomers. If the reading takes over 0.1 s, they start up to a turn later.

**What is left.** The loop still blocks if the disk begins to hang between that answer and the start, or if a cache answers for the code but not for an input.
So it does when it restarts an agent and ferry itself is on that disk. To mend those, all starts of processes would have to leave the loop.

**Attack.** An independent test hung the disk and killed ranks, once for each case. The job could still finalise, and SIGTERM still ended it after all ranks had died, each at once and with the disk still hung. A script on another disk that was edited during the hang was refused when the disk came back. An edit after the thread has digested a file, while it still waits for another, was not tried.
