# Fleet bills queued, at a request for each question

**Found by** the project itself, which listed it as a limit. It is J31.

**How it showed.** Even an empty fleet's bill took about 7,000 HTTPS requests, so one bill a second kept six relays busy, and [a close](close-1-two-closers.md) waited behind them.

**Cause.** Each shard is asked several things at three homes, and a request costs a relay several times what a small answer does.

**Fix.** The questions that wait for one relay travel together, and 64 shards are worked on at once. A relay answers as many as it can in 50 ms or 256 kB, and the rest
are asked again. A relay of 0.4.0 refuses the new path once, and is then asked as before. Each question is still sent after it was asked, so no ordering changes.

| six relays on a loaded machine, single runs | the relays' processor time before | after |
| --- | --- | --- |
| an empty fleet's bill | 2.2 s | 1.3 s |
| an empty day's close | 13.3 s | 6.1 s |

Batches alone, with a close's former 8 threads, gave 8.9 s for the close. The command's own time hardly changed, since it now wakes threads instead.

**Cost.** More threads, which [brought two bugs](tally-4-and-5-many-threads.md). The number of questions is the same, and a relay still works on
only four requests at once.

**Test.** `Batcher.*` and `Service.EachOfManyQuestionsGetsItsOwnAnswerOrRefusal`. They show the batches, and not what a bill costs. A review found that the
expected failure, which counts questions, had been removed though it still failed. It is back, and J31 stays open.
