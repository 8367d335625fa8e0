# What recordings, forgers and altered members can still do

**Found by** reading, by a model, as J21, J22, J24, J25, J27, J45 and K12. None is fixed. Each has a line in the README's known issues.

| id | what a mend would take | the test that shows it |
| --- | --- | --- |
| J21, recorded offers fill a channel | An offer has no date, and a car's clock may be wrong. A field that names recent offers of its neighbours would prove freshness among cars that hear each other, but a first car would have to believe a whole recorded crowd, or else challenge it. Both change the offer. | `KnownBugOfSecurity.RecordedOffersDoNotMakeAnEmptyChannelFull` |
| J22, forged marks delay frames | The marks are read by cars that have no key of that stream. A signature on each packet costs too much, and a key for the whole fleet is a new format. | `KnownBugOfSharing.AForgedMarkDelaysNoFrame` |
| K12, J24, J25, limits of the design | Each needs a feature: a key for each receiver's packets, operators' roles, and a signed city file. | `KnownBugOfSecurity.AReceiverCannotSpoilTheOthersFrames`, `KnownBugOfSecurity.ACityFileWhoseRelayKeyWasSwappedIsRefused` |
| J45, a sender's own count reads high | It pays for the largest answer that each message could cause. An idle stream's count was 8.6% over its bill. | `KnownBugOfReports.ASendersCountOfAnIdleStreamsSpendIsTheBill` |

J27, a relay's memory under a long flood, was not tried again. `Outsider.AFloodGrowsNoMemory` holds for the core alone.
