# A machine that booted again passed for its dead member of etcd

**How it showed.** An independent test of the launcher crashed the machines of a job with `--port` one at a time. One came back with its address,
and got another number. The log then stayed in etcd when only two members were left, and the next crash stopped the job.

**Cause.** The new launcher listened where the old one had, and an accepted call there counted as a sign of the old member.

**Fix.** [Only a read through a member shows that it works](stopped_machine_counts_as_member_of_etcd.md). To remember each refusal for good would have been
less, but a firewall can feign one, and a machine that boots quickly after a loss of power refuses nothing.

**Test.** `stories.rebooted_machine_passes_for_its_dead_member`.

**Cost.** None beyond those reads.
