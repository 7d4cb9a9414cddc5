# A Python heir lost what it had written

**How it showed.** In an independent test of the operator's side, an heir printed an array to an open file and left `ferry.session()`. The file was empty, and the job's memory gone.

**Cause.** The library ended an heir with `exit`, under the interpreter. That flushes C's and Fortran's files, but not Python's.

**Fix.** The library first calls the package, which flushes every file that the collector knows, and closes compressors.

**What failed.** At first the package raised `SystemExit`, so that `with` and `finally` would run. The attack below broke that, and its two scripts are stories now.

**Test.** `stories.python_heir_loses_what_it_wrote`.

**Cost.** None.

**Attack, by an independent test.** A heir's main thread exits at a write, +=, sum, admit, zeros, save and tasks. Two regressions with threads: one that is no daemon keeps the job, and an exit in a worker thread lets the main thread write a half-done result. A bare `except:` also swallows the exit.

**Another independent test.** Text, codecs, temporary, gzip, bz2 and lzma files came out whole, also beside a file whose flush calls ferry. Two regressions: a file class that publishes on close replaces a whole result by half of one, and a thread blocked in a write to a pipe hangs the heir. Threads that exit together can corrupt a compressed file, and a file opened before `gc.freeze()` is not flushed.

So now one thread at a time does it, frozen objects count, only the standard compressors are closed, and files on disk come first. All others get 5 s together.
