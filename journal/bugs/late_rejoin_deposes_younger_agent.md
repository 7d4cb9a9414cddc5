# A rejoin that was held up deposed an agent that came after it

**How it showed.** A tester found it in an attack on [an earlier fix](restarted_agent_deposes_replacement.md). A launcher with `--rejoin`
froze, and a second one replaced the machine. Later the second was paused while another machine crashed. The first woke up, heard nothing
from the second's agent, and reported its end. That agent had the last copy of fenced memory.

**Cause.** The operator's word that the machine had gone was applied to whichever agent the view had, however long ago it was given.

**Fix.** Silence counts only against an agent whose join the launcher has read within 5 s of its own start (`Supervisor::given_up_`). A later
one is waited for until it answers, refuses or is expelled. A time is used, and not a place in the log, because a launcher that is held up
before its first reading has no such place. An agent that joins and falls silent within those 5 s is still taken for dead on the
operator's word.

**Test.** `Folder.ARejoinThatWasHeldUpDoesNotReplaceASilentAgentThatCameMeanwhile`.

**Cost.** A `--rejoin` that has had to wait for the log also waits for a silent agent to be expelled. If that one has the last copy of
something, run the command again, or use `ferry drain --gone`.

**Attack.** A tester who did not write it reran the script, with its set-up changed to suit a rejoin that starts its agents later, and the
replacement kept its memory. The test fails without the fix, and passed three times on two cores. The cost also comes without any pause.
With two silent members of etcd ahead of the one that worked, a rejoin waited for the old agent to be expelled, without saying why, and
joined after 33 s, not 10 s. Running it again would meet the same members, unless they are taken out of `--etcd`.
