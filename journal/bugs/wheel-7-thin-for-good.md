# A stream stayed thin after the viewer with long headers had left

**Found by** a model that tested from outside, as wheel-7.

**How it showed.** A stream of 0.6 Mbps had no repairs for its IPv4 viewer, because a car on IPv6 had joined first and left again.

**Cause.** The sender decided once, at its first welcome.

**Fix.** A thin stream decides again at each frame. A receiver begins its path when a notice first lends it credit.

**Cost.** A receiver of 0.4.0 that was told that the stream is thin has no repairs until it joins again.

**Test.** `Billing.AStreamHasRepairsOnceTheViewerWhoseHeadersMadeItThinHasLeft`.
