# The checker excused late first frames, and overlooked starved streams

**Found by** models that [reviewed the changed tests](../review-0.7.0.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A viewer could go without any frame, and `stream_did_not_start` held. | [A frame counted](N9-searched-frames-and-starts.md) towards a start only if it left time to be shown. The promise has no such excuse. | The rule of 0.6.0 is back: a frame counts if it is whole by its deadline. | `FailoverRule.AStreamMustStartThoughItsFramesComeTooNearTheirDeadlineToBeShown` |
| A start beside a stream that its radio held back for 200 ms did not count as one on a full channel. | [The census](search-streams-that-followed-each-other.md) ended a stream by its silence on the air. | It goes by when the car last handed video to its radio. | `Census.AStreamThatHasEndedWithinASlotTakesNoPlaceButOneThatItsRadioHoldsBackDoes` |

`KnownBugOfFramesDue` again asserts that its two runs count alike, which is the proof of that limit.

**What then fails.** Key frames that come too late, which is K9. `KnownBug.AViewerGetsNoFirstFrameOnARoadThatFixedStreamsSwamp` expects that clause to break again, in place of counting viewings.

**What is left.** As in 0.6.0, a frame that is whole only after its deadline is taken for a bad link. So a viewer whose key frames are all that late breaks no clause, and shows only in `viewings_without_a_frame`.

**Cost.** None to the product.
