# A full link got healthy nodes expelled

**How it showed.** Three machines of four nodes had links of 20 Mbit/s (`tc tbf`), and 24 ranks sent accumulates of 256 KiB. Paths were taken for
blocked, and with `FERRY_EXPEL` at 12 s, two nodes were expelled. So were some at 10 Mbit/s without any fault, a whole machine of two after a pause
of 4 s, and a node whose link fell to 1 Mbit/s.

**Cause.** On such a link a connection times out now and then, as it does in a pause. From a trial's first reset on, `PathProber` counted no bytes as
movement, and a probe there takes over 7 leases. Even a reset of the other node's connection did that. TCP also starved single connections for 8 s,
while another lane's to the same node moved.

**Fix.** A new connection's bytes count once it is a lease old. A path that loses large packets carries what it can at once, and then nothing. After
twelve connections that carried bytes and no echo, none count. Bytes in one lane's trial count for every lane; the watchdog finds a lane that is stuck.
Such bytes also open a blocked path again, which only an echo did before: at 1 Mbit/s one direction carried under 4 KiB in 8 s, and a probe took longer
than `FERRY_EXPEL`.

**Test.** The simulator's `Half.BytesThatKeepComingCountAfterAReset`, `Half.BytesOfOneLaneCountForAnother` and
`Half.BytesThatKeepComingOpenABlockedPath`.

**Cost.** A link that is both slow and damages every large message is taken for cut only after those twelve connections. Speed was not measured.
Such jobs stay far slower than their links allow: a round of those accumulates took up to 100 s, with many timeouts.

**Attack.** A reviewer who did not write it broke it with a real link that was slow and damaged large packets:
[that is mended](slow_link_hides_damage.md), so the first cost above is gone. A hole for one machine's outgoing large packets was judged in under 9 s.
The reproducers of expulsions and of links passed, and so did 2,000 fresh seeds in each mode. The row on slow links in docs/model.md had come to
promise less of a connection that is reset often, though the code did not, and has its old promise back.
