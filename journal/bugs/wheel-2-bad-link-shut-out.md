# A viewer with a bad link was shown nothing for up to 12 s

**Found by** a model that tested from outside, as wheel-2. Our fix of [pictures-4](pictures-4-bad-link.md) had caused it.

**How it showed.** One of two viewers lost 15% of its packets. After about 32 s it saw nothing for 5 to 12 s at a stretch, and about 40 whole frames
referred to one that it lacked.

**Cause.** Every frame that was built for it counted against the ration of reduced frames, even one that showed the whole picture. Once the ration was
spent, no frame at all was made for it.

**Fix.** The sender looks at how the last such frame came out. While they are whole, they are not rationed, and nobody is left behind. If they are
reduced, the ration applies, and beyond it one frame in 37 is still made for that viewer. In the tester's case it now sees at least 6 frames in every
second, and none of 628 is spoilt.

**What is left, and why.** All viewers get the same frames. One that has decoded nothing lately can use only a frame that needs nothing recent. In a scene
where such a frame must be reduced, each frame either is reduced for all or is useless to that viewer. So the limit of 15 s a minute and "a lost frame
spoils no other" cannot both hold there without a second layer or more bytes. We keep the limit, for the sake of the viewers whose links are sound.

**What lost, and wrong guesses.** With a ration of 13.6 s, the good viewer of pictures-4 had 15.5 s reduced: when a lone frame gets through, the next few
build on it, and some of those are reduced too.

**Cost.** The ration fell from 14.4 s to 12.6 s, to pay for the lone frames. Beside a bad link the others get more key frames, which are coarser, as in 0.4.0.

**Test.** `References.NoReceiverIsLeftBehindWhileKeyFramesShowTheWholePicture` and `References.AReceiverThatIsLeftBehindStillGetsAFrameEverySecondOrSo`
both failed before. `References.OneBadLinkCostsTheOthersDetailForOnlyAQuarterOfAMinute` took every key frame for a reduced one. Its camera now says that they
are, and its limits are the same. `KnownBugOfReferences.NoReceiverIsLeftBehindInADetailedScene` shows what is left.
