# Frames that were just in time seemed to be withheld

**Found by** a model, with the checker, once [its allowances](J49-checker-allowances.md) had gone. It is the rest of J49.

**How it showed.** With an encoder of 45 ms, every seed withheld a few frames that the best bound on the two clocks would have allowed.

**Cause.** We printed the time that such frames had to spare. For 19 of 20 it was 0 to 2 µs. Clocks read whole microseconds, so a bound that is never late must give up two, and it must
allow for drift until the deadline. The checker's best bound did neither, so no car could have had it.

**Tried, and undone.** We gave the checker both margins, which made it 2 to 27 µs looser. Seeds that fail went from 30 of 30 to 1 of 200. [A reviewer](../review-of-replaced-tests-4.md) agreed with the
arithmetic, but the promises give no such margin, and the checker took it from the product's own code. So the checker is as it was, and these frames stay a known issue that no car can mend.

**What is left.** The twentieth frame had 53 µs. Its sender had given up a bound that no feedback had bettered for 1.6 s, and so loosened it by 67 µs.
[No rule can avoid that](search-2-slow-rejoin.md). We saw three more frames, with 0 to 63 µs to spare, in 400 seeds, and did not trace them.

**What lost,** on paper. Keeping a bound unless it is contradicted by over 1 ms would show frames up to 1 ms late after a small slew.

**Test.** `KnownBug.AFrameIsWithheldThatTheBestClockBoundWouldJustAllow`.
