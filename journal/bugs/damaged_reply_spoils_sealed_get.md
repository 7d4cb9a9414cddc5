# A damaged reply spoiled a sealed get

**How it showed.** An independent test of the transport let a plain and an encrypted reply answer one get, and damaged the plain one. The get gave
`FERRY_OK` with the damaged bytes.

**Cause.** Both landed in one buffer, which was safe only while each was checked when it was complete. Encryption had dropped that check.

**Fix.** The reply that begins first lands in place, and any other in a buffer of its own. We then looked for what else had relied on the checksum.
`ferry.h` says that a store into the buffer of a get that is under way costs a retry, which was no longer so under TLS. So replies that land in place
are summed and checked there too. Either change alone mends the story. Streams take a new tag for each try, so two of their replies never meet.

**Test.** `stories.damaged_reply_spoils_sealed_get`, which fails on `9c759a98`. `Decoder.NoticesAStoreIntoTheBufferOfAnEncryptedReply`.

**Cost.** A copy for a second reply that wins, and a pass of XXH3 at each end of an encrypted get.

**Attack.** An independent test ran the story, and read the code for a reply that lands after the other has won, and for a buffer that is freed before it is
copied. It found neither.
