# Open: unreachable node burns cpu

**How it showed.** A node is cut off, and the network says so at once, with "host unreachable". The other agents then use a fifth of a core
or more, though the job does nothing.

**Cause.** epoll keeps reporting EPOLLERR for a connection that is being dialled, while recv gives EAGAIN. Links::on_ready (net/links.cpp)
takes that for "not yet". Other kernels may not do so.

**Fix.** None yet. The script says what is known.

**Test.** [`open.unreachable_node_burns_cpu`](../../tests/open/unreachable_node_burns_cpu.sh), which is expected to fail.
