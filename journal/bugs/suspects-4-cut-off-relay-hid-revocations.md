# A relay that was cut off hid revocations from its cars

**Found by** a model that tested from outside. It is suspects-4.

**How it showed.** A revoked viewer kept the picture, though its stream was also attached at relays that knew.

**Cause.** That of changes-2.

**Fix.** That of changes-2. A viewer also asks by itself when it hears only one relay, since a revoked sender keeps to the relay that does not know.

**Test.** `NewsAtRate.TheirOwnRelayCannotHideAViewersRevocation`, `TheirOwnRelayCannotHideASendersRevocation` and `News.BothRelaysOfAPathCannotHideARevocationForGood`.

**Cost.** See [the decision](../asking-for-news.md).
