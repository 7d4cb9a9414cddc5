# Open: a stranger on the path changes data

**How it showed.** K41. A relay between two nodes, which knows no secret, reads a put, changes its bytes and mends both checksums. The fence
and a later get give `FERRY_OK`, with the stranger's bytes. It must be able to change packets on their way; to reach a port is not enough.

**Cause.** Only the opening of a connection is signed (`net/handshake.h`). The checksums of what follows (`wire/frame.h`) have no key, and
nothing is encrypted. The same goes for the log on its way between launchers.

**Fix.** None, and none was tried: it is a new layer of the protocol, and so a feature rather than a fix. It is possible, and needs all of this:

- **A key for each connection and direction,** from the job's secret and the two nonces that the handshake has already.
- **A cryptographic tag on each frame,** which also covers a count of the frames, so that none can be replayed, dropped or reordered. A seed
  for today's checksum would not do, since that is not made to withstand a forger. To hide the data too, it must be a cipher such as AES-GCM.
- **A check before any byte lands** where others can read it, and a private copy of whatever may change while it is sent.
- **The same on the ranks' own sockets,** which `libferry` reads with only libc and libstdc++, and on the log's connections.

A frame that fails could be treated as a damaged one is now: the connection is dropped, and the write is sent again. Every byte would be read
once more at each end, so the speed has to be measured anew.

**Meanwhile.** Run jobs on a network that you trust, and choose it with `--interface`. Otherwise join the machines by WireGuard or IPsec, and give
`--interface` that tunnel. Give the launchers and etcd addresses inside it too, or use TLS for etcd. We have not tried ferry over such a tunnel.
A job on one machine sends nothing over a network.

**Test.** [`open.stranger_on_path_changes_data`](../../tests/open/stranger_on_path_changes_data.sh), which is expected to fail.
