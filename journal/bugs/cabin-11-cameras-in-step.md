# Triggered cameras that began in step never came apart

**Found by** a model that tested from outside, as cabin-11.

**How it showed.** Six triggered cameras began in step, and their frames went on waiting for up to 12 ms.

**Cause.** Each camera moves away from the nearer of its neighbours. Cars see each other's turns with an error, so cameras in step all saw the others on the same side, and moved together.
One with neighbours just before and just after it did not move at all.

**Fix.** A camera within 0.7 ms of another draws lots for its direction, anew every 300 ms.

**Cost.** None that we could measure. With random starts, 3 streams missed 3.3% of frames against 3.4%, and 6 streams 3.3% against 3.4%, over 24 seeds.

**What lost.** Giving each camera a pace of its own, or having it stand still by lot, parted two or three. Of six, the rearmost saw its twins as being behind it, felt balanced, and stayed.

**Test.** `TriggeredCameras.ThatBeginInStepComeApart` failed in 150 of 180 cases before. `Sharing.ATriggeredCameraBetweenTwoThatAreInStepWithItIsMoved` was an expected failure.
