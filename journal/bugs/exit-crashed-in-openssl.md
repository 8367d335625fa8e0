# A car that could not start now and then crashed as it exited

**Found by** a rerun of the case of clients-8, which starts a car 2,001 times with its HTTP port taken.

**How it showed.** One start did not end with code 2, and the kernel logged a segmentation fault in libcrypto at about that time, on those cores. 5,000 more starts without this fix did not repeat it.

**Cause.** By the faulting address, a thread was walking OpenSSL's list of its own handlers, which had been freed. The car is destroyed on a detached thread, whose answer comes before that thread has ended, and OpenSSL's exit handler frees every thread's list.

**Fix.** A detached thread gives its OpenSSL state up before it answers.

**Test.** `Detached.AThreadLeavesOpenSslNothingToFreeAfterItsAnswer` shows the cause, and not the race.

**Cost.** None.

**Wrong guesses.** We first gave `OPENSSL_INIT_NO_ATEXIT` at the start of `main`. A debugger showed that it comes too late, because a shared library initialises OpenSSL as it loads.
