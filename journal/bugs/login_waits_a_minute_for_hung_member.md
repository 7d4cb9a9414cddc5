# A login waited a minute for a hung member behind a shared address

**Found by** somebody else's attack on [patient logins](etcd_with_password_drowns_in_logins.md), which had caused it. No release has it.

**How it showed.** With one address before three members, one of which hung, a job took two minutes to start.

**Cause.** A login waited while "its member" answered a scout. But the scout's connection led to another.

**Fix.** A login has 3 s, and twice as long after each that has run out of time, up to 48 s. The work that is wasted on logins then still ends, since the limit passes the length of etcd's queue.

**Test.** `stories.login_waits_a_minute_for_hung_member`.
