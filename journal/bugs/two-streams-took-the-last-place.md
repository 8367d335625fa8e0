# Two streams took the last place together

**Found by** a model that read the rules of admission.

**How it showed.** Two cars that were wanted within one frame of each other both began, and the channel was overfull until one gave its place back.

**Cause.** A car sent its first frame as it claimed the place, before it could hear the other's claim. Waits that were drawn from the streams' names only made that rarer.

**Fix.** A car that takes the last place, among other cars, announces it for 70 ms before its first frame. If it hears meanwhile that there is no room, it waits, and the queue then orders the two.

**Test.** `Sharing.TwoStreamsThatBeginTogetherDoNotBothTakeTheLastPlace`, which was the expected failure. It also asks that one of them begins.

**Cost.** The first frame of a stream in the last place comes up to 100 ms later. Cars that lose every offer in those 70 ms can still begin together.
