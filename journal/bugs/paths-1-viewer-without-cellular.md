# A revoked viewer without cellular kept the picture

**Found by** a model that tested from outside. It is paths-1.

**How it showed.** A stolen car with no modem was shown every frame for 40 s after its revocation, and its sender sent no uplink. Another tester found the same, as changes-1.

**Cause.** A sender with repairs on spoke to relays only for viewers that had cellular.

**Fix.** `NewsSchedule` makes it ask a relay whenever it has heard too few, whatever its viewers do.

**Test.** `NewsAtRate.ARevokedViewerWithoutCellularLosesThePicture` and `ASenderFindsTheOneRelayThatIsUp`.

**Cost.** A call or an attach every 5 s in such a stream. See [the decision](../asking-for-news.md).
