# A relay that woke after a long outage was found late

**Found by** a model that tested from outside. It is hazel-2, the rest of [garnet-3](garnet-3-waking-relay-dropped-tries.md). 0.6.0 does not have it.

**How it showed.** All nine relays were paused for over 10 s, and one woke. In 7 of 56 waits a slow stream's round trip came after 2.0 to 2.16 s.

**Cause.** The waking relay drops the tries of its first 250 ms. The sender allowed for that only in an outage's first 10 s, and then came back to each relay after 1.76 s.
The relay also says for a while that it is unfit, and the sender then waited up to 240 ms for a better one.

**Fix.** The sender comes back after at most 1.5 s, however long the outage, and the rule for the first 10 s is gone. A receiver that has had no relay for 2 s tries an unfit one at once.

**Test.** `Recovery.ASlowStreamFindsARelayThatWakesAfterALongOutageInTime` took 2,145 ms before, 1,925 with the gap alone, and 1,885 with both changes. So only the finder's script fails without the second:
with the gap alone, 1 of its 56 waits took 2.01 s. With both, the longest took 1.89 s.

**Cost.** A slow stream's search takes up to a sixth more bytes in a long outage. In the first 10 s it takes fewer, and the test's worst wait there rose by 102 ms.

**Options that lost.** With the shorter gap of the first 10 s kept beside 1.5 s, a case of `ReleasedUplinks` had no working path in time. The relay could answer the attaches that waited for it, which we did not try.
