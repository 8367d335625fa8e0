# An RTP output built on frames that had never left

**Found by** a model that tested from outside, as dash-5.

**How it showed.** After its player's route had been gone for 100 ms, an output sent frames whose references the player lacked.

**Cause.** The output knew that the kernel had refused datagrams, and only counted that. A frame of which some left even counted as sent.

**Fix.** Any datagram that does not leave breaks the player's chain, so a key frame comes next. That frame is not counted as sent, and the time to
VIEW LOST runs from the one before.

**Cost.** H.264 that is passed through waits for its sender's key frame.

**Test.** `RtpOutputTest.NothingIsBuiltOnAFrameThatNeverLeftAndTheViewIsLostFromTheOneBefore`, and the tester's case.
