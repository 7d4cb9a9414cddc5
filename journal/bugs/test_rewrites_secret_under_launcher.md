# A test rewrote the secret while a launcher read it

**Found by** a full run of the tests on a loaded machine. `b208ffd2` has the same fixture.

**How it showed.** `NewcomersWith.OneCommandStartsAJobGrowsItAndReplacesItsMachines/UsersEtcd` waited in vain, since one launcher had found its secret empty and exited.

**Cause.** The fixture wrote the file anew for each launcher, which first empties it. The product was right to refuse.

**Fix.** It writes the file once. No limit or assertion has changed.
