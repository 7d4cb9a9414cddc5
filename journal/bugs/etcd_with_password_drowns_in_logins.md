# A hiccup of an etcd with a password started a storm of logins

**Found by** an independent test of the operator's tools at `b208ffd2`.

**How it showed.** 64 idle machines used etcd with a password, as the manual advises. After a pause of 2 s, or the leader's death, there was no failover for tens of seconds. Without a password it took under 3 s.

**Cause.** Every failure dropped the token, though all members take it. A login costs etcd a bcrypt, about 0.1 s of a core, which goes on after the client has hung up at 1.5 s. So logins timed out and were
repeated. Scouts, which are refused at once without a token, also ended logins that were under way.

**Fix.** The token is kept until etcd refuses it. A login is not ended by other members' scouts, and has [a limit that doubles](login_waits_a_minute_for_hung_member.md).

To keep the token has one danger. Etcd's simple tokens name a place in its log, and a member that was restored holds the request until it gets there, which may be never. So scouts carry no token, and
the token is dropped if a request fails at a member that has just answered one.

**Cost.** After such a restore the first request waits out its limit.

**Test.** `stories.paused_etcd_drowns_in_logins` counts logins after a pause, 12 for six machines before the fix, and then restores a disk from before the tokens. With the 64 machines, all heard of the death after 2.0 s, after either fault.
