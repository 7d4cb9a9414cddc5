# etcd's password went in plain text despite a certificate

**Found by** a tester of the operator's tools. The release has it too.

**How it showed.** With `--etcd-ca` and a URL typed with `http://`, the password went unencrypted to whoever listened there.

**Cause.** The certificates only chose the scheme of URLs that had none.

**Fix.** If a certificate, a key or any URL asks for TLS, every URL must use it. Otherwise each command refuses before it calls anybody.

**Test.** `tests/stories/password_goes_plain_despite_ca.sh`.

**Cost.** A list that mixes `http://` and `https://` is refused. A password still goes plain where nothing asks for TLS.

**Attack, by an independent test.** Read, and its story passed.
