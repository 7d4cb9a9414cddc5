# Open: restored mutex of dead rank

**How it showed.** A rank dies while it holds a mutex. The survivors are told, and save the segment. In every job that restores this save,
nobody can ever lock that mutex, not even the rank that seems to hold it: ferry_lock gives FERRY_ERR_UNREACHABLE ("call again") for ever, so
a loop hangs, as does Fortran's lock without stat. In the job that saved, the same call would have taken the mutex over.

**Cause.** the word is only the holder's rank plus one (lib/rma/mutexes.h), and Mutexes::lock asks this job whether that rank has failed.

**Fix.** None yet. The script says what is known.

**Test.** [`open.restored_mutex_of_dead_rank`](../../tests/open/restored_mutex_of_dead_rank.sh), which is expected to fail.
