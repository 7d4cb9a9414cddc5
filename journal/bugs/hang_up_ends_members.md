# A hang-up ended the members of etcd

**How it showed.** SIGHUP is a warning like SIGTERM, after which a machine leaves in good order. But it killed a member of the job's etcd that
got it too, as happens when systemd ends a session. With two members of three, the job had no log left, and could not finish.

**Cause.** Members were started with SIGTERM, SIGUSR1 and SIGUSR2 ignored, but not SIGHUP.

**Fix.** It is ignored too.

**Test.** `launcher.Leaving.MembersOutliveAHangUp`.

**Cost.** None.

**Attack.** A reviewer who did not write it read it, and ran its test on two cores and under both sanitizers. Ranks still get the signal.

A second reviewer sent SIGHUP to every process of two machines of four, with `/dev/shm` full, and nothing was lost. The test
passes under AddressSanitizer. But SIGTERM and then SIGHUP, as systemd sends them, [lost data](hang_up_counts_as_second_warning.md).
