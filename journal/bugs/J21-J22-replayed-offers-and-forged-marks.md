# Replayed offers and forged marks steer the channel

**Found by** reading, by a model. These are J21 and J22. Neither is fixed.

**How they show.** Recorded offers make an empty channel seem full, and a forged mark makes a frame wait for a turn that nobody takes.

**Cause.** An offer is signed but not dated, since cars' clocks may be wrong. A mark is in a header that only its stream's viewers can check.

| attempt | its expected failure | the 58 tests of the shared channel |
| --- | --- | --- |
| An offer holds a place only while its video is overheard or reported. | The bug no longer showed. | 33 failed. Among them are streams that begin together, and those that a burst hides. Many only because they play offers without video. |
| Marks do not foretell a turn. | The bug no longer showed. | 6 others failed: frames and messages no longer keep out of real turns. |

Neither was kept. The first is also no cure, since whoever recorded the offers can replay the video's headers with them. The second gives up taking turns, to stop what a jammer can do more simply.

**What might work.** A car could prove that it is there by signing a neighbour's fresh number into its offer, which needs a new field and fails for cars of 0.6.0. A mark would need a signature for each frame, or a key that the whole fleet shares.

**Tests.** `KnownBugOfSecurity.RecordedOffersDoNotMakeAnEmptyChannelFull` and `KnownBugOfSharing.AForgedMarkDelaysNoFrame`.
