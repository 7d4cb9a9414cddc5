# Open: stranger on path changes data

**How it showed.** K41. A stranger on the path between two nodes, who knows no secret, reads a put and changes its bytes. The fence and a
later get give FERRY_OK.

**Cause.** only the opening of a connection is signed, and the checksums of wire/frame.h have no key.

**Fix.** None yet. The script says what is known.

**Test.** [`open.stranger_on_path_changes_data`](../../tests/open/stranger_on_path_changes_data.sh), which is expected to fail.
