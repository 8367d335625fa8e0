# A packet went up twice to one relay

**Found by** a model that tested from outside. It is paths-8.

**How it showed.** With viewers at two relays, 24 to 71% of repaired packets were uploaded again to a relay that had them.

**Cause.** A packet remembered one relay, and forgot it whenever a request through another was weighed.

**Fix.** It remembers every relay that it went to.

**Test.** `Uploads.GoToEachRelayOnceThoughARequestForAnotherComesBetween`.

**Cost.** None is known.
