# CI hung in the emulated ARM64 tests

**Found by** CI, which ran out its 90 minutes on code that had passed it an hour before. The output shows only that `make test-arm64 TIME=virtual` did not end well. **The cause is not proved.**

**What I found.** `SlowDisk.QueriesThatAlwaysOverlapDoNotLetTheLogGrowWithoutBound` could deadlock as it ended. It stopped and joined one reader before it told the other to stop.
If the log was due to start over just then, the first waited for the writer, the writer for the second's snapshot, and the second for a write that never came. With 111 writes in place of 100 it hung in four runs of five.
With 100 it did not hang in 44 emulated runs or 16 slowed ones, but the moments at which the log starts over move with the machine's speed.

**Wrong guesses.** A fork beside a thread that is ending did not hang in 5,700 tries under QEMU. Nor did hundreds of runs of the tests that fork, batch or encode on two threads. ThreadSanitizer found no race in the ledger's tests that have threads.
Under five times more load than cores, the emulated `Service` tests do fail by their timeouts.

**Fix.** Both readers are told to stop before either is joined, and the test's workload and check are the same. Each emulated program now has 30 minutes, and one that fails prints the test that it was in.
They no longer run beside the sanitized tests, which had put 64 jobs on 32 cores.
