# A masked reply made a healthy link look damaged

**How it showed.** In a test of two decoders. Both holders of sealed bytes answered one get at once, one of them soon after a reset. The replies failed
their checksums. That ends a connection, counts as damage on its link, and has the next replies masked too. No wrong bytes were delivered.

**Cause.** Both replies land in the get's buffer, which does no harm while they are the same bytes. A masked one is other bytes.

**Fix.** A masked payload never lands in place (`Decoder::begin_payload`).

**Test.** `Decoder.AMaskedReplyDoesNotDamageAnotherToTheSameGet` in `links`.

**Cost.** For a few seconds after a reset, a get's bytes are copied once more. Not measured.

**Attack.** A reviewer who did not write it read both orders in which a masked and a plain reply can end. Once either has finished the get, the other
has nowhere to land. They ran `links`, and wrote no new case.
