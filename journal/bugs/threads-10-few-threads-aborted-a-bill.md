# Commands aborted under a limit on threads

**Found by** a model that tested from outside. It is threads-10.

**How it showed.** With 64 threads or fewer, nearly half of the runs of `ledger` and `expiring` ended with SIGABRT.

**Cause.** A thread that could not be started threw an exception, which nothing caught.

**Fix.** Work for which there is no thread is done by the caller. Without a thread to watch it, a relay that pauses costs a query 60 s in place of 5.

**Test.** `FewThreads.AllWorkIsDoneThoughNoThreadCanBeStarted`.
