# The checker allowed 100 downlink bytes too many

**Found by** a model that read the journal and the manual for what they left open. It is J48.

**How it showed.** It said that the product bills an acknowledgement before it is sent, and that the checker excuses that.

**Cause.** We found no such advance in today's car, so the allowance had outlived it. Relays did count downlinks before sending them, until [the
stamps](crowd-5-silent-gateway.md).

**Fix.** The allowance is gone. No seed of the first 600 needs it.

**Cost.** None.

**Test.** `LedgerRule.NoDownlinkMayBeCountedAhead`.
