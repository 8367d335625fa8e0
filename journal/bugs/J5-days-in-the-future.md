# Bytes that are dated years ahead wait for their day

**Found by** the project itself, which listed it as a limit. It is J5.

**How it showed.** Two clocks that are wrong alike outvote a third, and their bytes go under a future day. They are in every bill that includes that day, and `close`
warns of them, but no month's statement has them until then.

**Why it has no fix.** Promise 4 lets clocks change the day, and forbids each way of changing it back.

- Both ends file a datagram under the day that it names. If a relay filed it under another by its own clock, the two counts would not merge, and it would be billed twice.
- If it refused the datagram or the entry, a clock would stop a repair or an acknowledgement.
- Once the entry is saved, a sure bill can show it under that day. Moving it into an earlier statement would lower a sure total, and copying it would bill it twice.
- To refuse bills of future days, and then move their bytes, would let the clocks of the moment lower a total: if those are slow, today is such a day.

**Test.** `KnownBug.BytesThatAreDatedYearsAheadAreInNoBillUntilThen`.
