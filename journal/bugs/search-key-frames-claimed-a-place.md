# Large key frames made a stream claim a second place

**Found by** the fault search, in seed 770000225.

**How it showed.** Streams waited for seconds beside two others, on a channel of three places. The scene failed in 10 of 12 seeds.

**Cause.** A source whose frames exceed what it is asked for claimed all that it then took as the least that it needs. Key frames of over twice the size, one in ten, were enough. With two streams on
the air that was 17% of the channel, though the stream could shrink to about 10%.

**Fix.** While under half of its frames are too large, it claims its smallest frames with the same excess. The scene then failed in none of the 12.

**Test.** `DetailedScene.LargeKeyFramesDoNotMakeAStreamClaimAllThatItNowTakes` and `KeyFrames.LargeOnesKeepNoStreamWaitingWhileItsChannelHasRoom`.

**Cost.** A source whose key frames cannot shrink claims too little until its share has fallen. We did not measure that.
