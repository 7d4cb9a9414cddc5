# A stranger on the path changes data

**How it showed.** K41. A relay between two nodes, which knows no secret, read a put, changed its bytes and mended both checksums. The fence
and a later get gave `FERRY_OK`, with the stranger's bytes.

**Cause.** Only the opening of a connection was signed. The checksums of what followed have no key, and nothing was encrypted. The same went for
the log on its way between launchers.

**Fix.** Between machines, TLS 1.3 follows the opening, with a key that is made from it (`net/tls.h`). [The journal](../encryption.md) has the design and its cost.

**Test.** `encryption.meddled`, in [`tests/encryption`](../../tests/encryption/on_the_path.py). The first script's relay stood between two nodes of one machine,
where only root can put one, and where connections stay plain. The new one stands between two machines. It must not find the bytes that the first
one looked for, and `encryption.plain` shows that it finds them with `FERRY_ENCRYPT=off`.
