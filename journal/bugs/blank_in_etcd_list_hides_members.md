# A blank in `--etcd` hid members

**Found by** a tester of the operator's tools. The release has it too.

**How it showed.** A job with `--etcd "A, B, C"` used only A, and hung when that crashed.

**Cause.** Nothing parsed the URLs, and libcurl's refusal of one counted as a member that is away.

**Fix.** Blanks around a URL are dropped. One with another scheme, a bad host or port, or a blank inside is refused.

**Test.** `tests/stories/blank_in_etcd_list_hides_members.sh`.

**Cost.** A host's name must be ASCII.

**Attack, by an independent test.** Of twelve spellings, only "URL, " and "http://host:" are newly refused, with a clear message. A trailing CR now works.
