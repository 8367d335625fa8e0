# The checker allowed what the promises do not

**Found by** a model that read the checker and the journal against the promises, as J49.

**How it showed.** A run with no fault passed although a whole frame was withheld, or a stream never started. A sender that refused every repair
passed most seeds. The other allowances are in the files that link here.

**Cause.** Each allowance had been added to explain one failing seed, or to be safe, and none was in the promises.

**Fix.** Under `sim`, direct video and starts are judged with no fault too. Under `run` that passed in the release build, but there was no time to try it
under the sanitizers, so it is left out. In the simulator a decoder gets only the time that it is charged. We first put every
allowance behind a switch and searched 1,000 seeds with them off. Most were not needed at all.

The stricter rules found a bug: on a crowded channel a stream can stay idle for over a second without saying that it waits (seed 42). It is marked as
expected to fail. Until it is fixed, a start is not demanded on a full channel while no relay has failed.

**What lost, and wrong guesses.** With 0.1 ms to wake in place of 2 ms, seed 481 withheld a frame that was whole after 47.7 ms, so that margin stays.
A camera that takes 53 ms to make a frame can start no stream, so it is excused while no relay has failed.

**Cost.** A run that passed under 0.4.0 can now fail.

**Test.** `FailoverRule.StreamsStartAndDirectVideoGoesOnWithNoFaultToo` and `.TheSimulatorsDecoderGetsOnlyTheTimeThatItIsCharged`.
