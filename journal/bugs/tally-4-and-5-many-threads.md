# More threads took gigabytes, and queued at a slow disk

**Found by** a model that tested from outside, as tally-5 and tally-4. Both were made worse by [our own 64 threads](J31-a-request-for-each-question.md).

**Causes and fixes.**

- A bill after a close held all of a shard's unswept entries until it had read the last. It now judges each batch as it comes.
- A batch was 64 cars' days, whatever they weighed. Its size now follows the weight of the last one. That replaces a bound for the whole process, which did not keep a close small.
- Writes queued at a slow site before it was known to be slow, and the relay synced each alone. It now does a request's writes side by side, so they share a sync.

| the tester's scripts, on a loaded machine | with 8 or 16 threads | with 64 | now, one run |
| --- | --- | --- | --- |
| a bill after closing a quarter of the benchmarks' city | 1,162 MB | 3,187 to 5,010 MB | 186 MB |
| that close | not measured | 2,334 MB | 188 MB |
| a tiny close, with one disk at 3 s a sync | 32 to 47 s | 74 to 233 s | 20 s |

**Cost.** Heavy days take more questions, which was not timed by itself. A shard with a day that was closed twice still has its late entries judged in one piece. A relay of
0.4.0 takes no batches, so writes still queue at its slow disk.

**Test.** `UnsweptEntries.AreJudgedAFewCarsAtATime` and `Service.WritesThatWaitedForASlowDiskAreGivenToItTogether`, both seen to fail without the fix.
