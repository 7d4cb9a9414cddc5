# Behind a proxy, launchers kept a token from a restored etcd's future

**Found by** somebody else's attack on [keeping the token](etcd_with_password_drowns_in_logins.md), which had caused it. No release has it.

**How it showed.** After a restore no launcher logged in again, so there was no failover, and no end.

**Cause.** The token was dropped only when a request ran into ferry's own limit. The outage had raised that to 12 s, and the proxy hung up after 10.
And on an etcd whose answers took 2 s, no scout ever succeeded, since each had 1.5 s.

**Fix.** Any failure drops it, if the member has just answered a scout without one. Such a scout has as long as the request.

**Tests.** `stories.restored_etcd_behind_proxy_keeps_old_token` and `restored_slow_etcd_keeps_old_token`.
