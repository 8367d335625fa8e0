# Pictures stayed reduced for up to a minute after a hard moment

**Found by** a model that tested from outside, which saw over 18 s of reduced pictures after repeated bursts of camera noise.

**How it showed.** We gave a real car 0.5 s of noise every 8 s. From the fourth time on, its picture never came back, for the 40 s that we watched.

**Cause.** The wait before a finer grade doubled at each return, up to 1,800 frames, and only a change of rate set it back. So on a long drive every hard moment came to cost a minute.

**Fix.** The wait is 120 frames at most, and is 30 again once the finest grade has lasted for 240. The longest stretch in that scene is now 4.5 s.

**Cost.** A scene that is too hard every few seconds can change its grade there and back every 4 s.

**Test.** `TileEncoder.TheWholePictureReturnsWithinSecondsHoweverOftenItWasTooHard` and `TileEncoder.HardPicturesOfLongAgoDoNotDelayTheWholePicture` failed before.
