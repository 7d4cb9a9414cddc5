# Idle callers push out a launcher's tether

**How it showed.** By reading, and then by the test. A stranger held over 128 idle calls to the port that a launcher has for `ferry status`.
A firewall's resets were then taken for that machine's death, and the other machines ended the job. Also, that port kept idle callers for ever.

**Cause.** Launchers tell forged resets from a death by an idle call to that port. It proved nothing, so Respondent (inspect/inquiry.cpp)
pushed it out like any other.

**Fix.** The idle call signs a request to stay, and is then kept apart. Other callers get a sixteenth of the descriptors, and 10 s.
Membership no longer has idle calls of its own, and goes by the launcher's.

**Test.** `lifetimes.power_cuts.crowded_resets`.

**Cost.** One more kind of question between launchers. A flood that is there before the call, and never stops, can still push it out in the
100 ms before it has signed. It is then made again each second.

**Attack.** A reviewer who did not write it read who else calls that port, for an idle call that the new limit of 10 s would end, and found none.
Launchers were also paused for half a minute and resumed, and the job outlived a crash after that.
