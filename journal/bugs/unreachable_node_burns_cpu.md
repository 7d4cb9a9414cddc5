# An unreachable node cost the others a core

**How it showed.** A node was cut off, and the network said so at once, with "host unreachable". The other agents then used a fifth of a core
or more, though the job did nothing.

**Cause.** epoll kept reporting `EPOLLERR` for a connection that was being dialled, while `recv` gave `EAGAIN`. `Links::on_ready` took that
for "not yet".

**Fix.** A connection that has an error before its handshake is over is dropped, and dialled again when something is next sent.

**Test.** `faults.UnreachableNode.CostsTheOthersNoCore`. `UnreachablePort.*` in `links` show the same of `Dialler` and `LogClient`.

**Cost.** None.

**Attack.** A reviewer who did not write it wrote the tests for `Dialler` and `LogClient`, and saw both fail without the fix.
