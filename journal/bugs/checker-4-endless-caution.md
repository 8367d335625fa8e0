# A stream on a crowded channel neither started nor said that it waited

**Found by** a model that made the checker stricter. It is checker-4.

**How it showed.** Among twelve streams that came and went, one was wanted for 1.7 s, had room, and said nothing.

**Cause.** On a nearly full channel a stream lets each that has just begun settle first, for 200 to 400 ms by its name. One with a late name lost to every
newcomer, and each began its wait anew.

**Fix.** That caution ends after 400 to 600 ms. The stream then starts if it has room, and otherwise says that it waits. The scene broke the promise in 10 of 120
seeds before, and in none now.

**What lost, and wrong guesses.** Joining the queue in its place would have called a channel full that is not.

**Cost.** Two streams may take the last place together a little more often. One then gives it back before its first frame, or yields in its turn.

**Test.** `SharedChannel.StreamsThatKeepBeginningHoldNoOtherUp`.
