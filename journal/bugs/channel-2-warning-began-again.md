# Nobody left an overfull channel, because the warning kept beginning again

**Found by** a model that tested from outside. On a busy machine it once saw five streams overfill a channel for 51 s, while one gave and withdrew its warning ten times.

**How it showed.** That run did not repeat. We got the same pattern from three real streams on two places, with a fade of 0.7 s every 4 s. None had yielded after 55 s.

**Cause.** A warning was withdrawn at the first picture for which the channel seemed to have room, and then needed another 5.3 s. A neighbour that is not heard for 400 ms is enough
for that. So, presumably, were the dropped pictures of the busy machine, which lower what a stream claims.

**Fix.** A warning is withdrawn only after 1.5 s without a reason. A stream still ends only at a moment at which it has one. The same scene now has a stream yield at 35.4 s.

**Cost.** A needless warning stands for 1.5 s longer.

**What lost,** on paper. A margin on the load would end streams on a channel that is nearly full and had one bad moment.

**Test.** `Sharing.AnOverfullChannelThatSeemsToHaveRoomNowAndThenIsStillLeftAfterOneWarning` failed before. `Sharing.AStreamDoesNotYieldIfTheLastWaitEndsJustBeforeItsWarningDoes`
guards the other side.
