# Open: local tiles gives up

**How it showed.** A node that is out of touch for longer than FERRY_TIMEOUT, but far less than FERRY_EXPEL, ends a Python job that is in
`local_tiles()`, even under --survive. Its rank gets Timeout at the block's end (or Unreachable at its start) and dies, and all others get
RanksFailed. The call cannot be repeated, since it is a collective half done. fill_tiles() waits out the same silence.

**Cause.** GlobalArray.local_tiles uses RemoteArray.access (bindings/python/ferry/remote.py), which raises FERRY_ERR_UNREACHABLE of
ferry_access_begin, and FERRY_ERR_TIMEOUT of ferry_access_end, though that put is accepted and the barrier would finish it.

**Fix.** None yet. The script says what is known.

**Test.** [`open.local_tiles_gives_up`](../../tests/open/local_tiles_gives_up.sh), which is expected to fail.
