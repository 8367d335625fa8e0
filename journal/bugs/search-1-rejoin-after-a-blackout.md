# A viewer missed frames while it rejoined after a blackout

**Found by** a model, with the simulator and the fault search's checker.

**How it showed.** After 13 s without radio, a viewer did not show the first frames that reached it whole, which breaks `direct_video_interrupted`. Release 0.4.0 showed them.

**Cause.** Since the fix of [core-4](core-4-distant-receivers-never-left.md), a viewer leaves after 12 s of silence. It could join again only once it heard an offer, which took up to 230 ms.

**Fix.** It joins at the first packet of that stream, with the offer that it had. The sender takes such a join only from the same run of a car that it has not heard for 6 s. The welcome
vouches for the frame that has just gone out, so that one is shown. In 100 drawn blackouts of 8 to 35 s, failures fell from 22 to 1.

On real cars, after four blackouts of 12.5 to 14 s, every whole frame was shown whose reference the viewer had.

**What is left, and why it must be.** In that one case a fade hid the welcome and its repeats. A viewer may show a frame only if it carries a tag for that viewer, and a frame has three.
The seat of one that is out of range must be free for another car, or [the car behind is kept out](core-4-distant-receivers-never-left.md). So frames that go out before its sender has
heard it again have no tag for it, and no frame can be shown until some answer has told it that it has a seat again. Sleeping sessions would help only while a seat stays free.

**Options that lost.** An offer with each frame would cost airtime for as long as a viewer stays away, and one lost offer would still cost a frame. A session that sleeps would need a place
among the three tags of each frame, and its clock bound would be 6.5 ms looser after 13 s. We built neither.

**Cost.** A recorded join that the sender does not remember can draw one welcome while its car is away. A sender of 0.4.0 refuses the early joins, and counts them as unauthentic.

**Test.** `OutOfRange.AViewerThatIsBackShowsTheFirstWholeFrame` and `RadioRange.AReceiverThatReturnsNeedsNoNewOffer`. `KnownBugOfRange` is expected to fail.
