# Detecting damage in transit

**Problem.** A byte that a firewall rule changed in a packet was stored, mirrored and returned with `FERRY_OK`. TCP's 16 bits
let about one bad packet in 65,000 through, and none of what goes wrong before they are computed.

**Which checksum.** Nanoseconds on one core of a shared Xeon with AVX-512, one run:

| | 120 bytes | 64 KiB in the cache | 64 KiB from memory |
|---|--:|--:|--:|
| XXH3, SSE2 | 9 | 2,740 | 11,030 |
| XXH3, AVX2 | 7 | 1,890 | 10,240 |
| XXH3, AVX-512 | 7 | 1,550 | 8,980 |
| CRC32C instruction, three streams, not combined | 5 | 2,360 | 9,210 |
| CRC64 of ISA-L | 9 | 970 | 8,740 |
| `memcpy` | 2 | 1,460 | 10,570 |

ISA-L is fastest, but Debian ships it only as a shared library, and `libferry` links none. XXH3 is one header and has 64 bits.
The table's real lesson is in its last column: *where* the bytes are summed matters far more than how.

**Where.** At first the lane summed each payload as it sent it. That cost Halcyon 12% at 4×4 and 14% at 16×16
([the runs](loans.md)), because the lane had to fetch bytes that it would otherwise have lent untouched. Now the rank sums a
write right after it has filled the buffer, and that checksum travels on to the mirror. Only a merged or repeated write is
summed by the lane. A reply is summed just before the kernel copies it, so it is fetched once.

Thousands of operations/s on a 32-core EPYC, against a build that sums nothing of 1 KiB or more:

| | With checksums | Without |
|---|---|---|
| 4×4 | 214, 242, 248 | 221, 245, 256 |
| 16×16 | 158, 167, 156 | 165, 166, 163 |

**Two checksums.** The header says how long the payload is and where it lands, so it is verified alone, first. The data of a get
is verified where it has landed, before the get completes.

**A bad message closes its connection.** After a bad header the next message cannot be found anyway, and a reset is a path that
every part already handles. Its back-off keeps a link that spoils every large message to ten tries a second for each stream.
The event log's server first tells its client, because only nodes have counters that `ferry status` can read.

**Bytes that move.** A reply or a repair image is sent straight from a segment, where a rank with an open access may be storing.
Its checksum would then fail for as long as the rank kept at it. So unsealed memory is copied before it is summed.

**False alarms that remain.** Each costs a retry and a count, and no wrong byte: a program that stores into the buffer of an
unfinished get, and a get from an expelled node that is answered while its segment is being unsealed and written.

**Not covered.** Connections to etcd, unless they use TLS. Handshakes and datagrams are signed, so damaged ones are dropped, but
they are not counted.
