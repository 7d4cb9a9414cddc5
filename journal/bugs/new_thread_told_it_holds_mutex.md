# Open: new thread told it holds mutex

**How it showed.** No fault. A thread locks a mutex and exits, leaving the unlock to another thread of its rank. A new thread then calls
ferry_lock. It should wait like any other, but at once gets FERRY_ERR_STATE, "this thread holds the mutex already", which is false.

**Cause.** Mutexes::Key (src/lib/rma/mutexes.h) names a thread by std::thread::id, and glibc gives a new thread the id of one that has
ended.

**Fix.** None yet. The script says what is known.

**Test.** [`open.new_thread_told_it_holds_mutex`](../../tests/open/new_thread_told_it_holds_mutex.sh), which is expected to fail.
