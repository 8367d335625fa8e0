# What recordings, forgers and altered members can still do

**Found by** reading, by a model, as J21, J22, J24, J25 and K12. None is fixed. Each has a line in the README's known issues.

| id | what a mend would take | the test that shows it |
| --- | --- | --- |
| J21, recorded offers fill a channel | An offer has no date, and a car's clock may be wrong. A field that names recent offers of its neighbours would prove freshness among cars that hear each other, but a first car would have to believe a whole recorded crowd, or else challenge it. Both change the offer. | `KnownBugOfSecurity.RecordedOffersDoNotMakeAnEmptyChannelFull` |
| J22, forged marks delay frames | The marks are read by cars that have no key of that stream. A signature on each packet costs too much, and a key for the whole fleet is a new format. | `KnownBugOfSharing.AForgedMarkDelaysNoFrame` |
| K12, J24, J25, limits of the design | Each needs a feature: a key for each receiver's packets, operators' roles, and a signed city file. | `KnownBugOfSecurity.AReceiverCannotSpoilTheOthersFrames`, `KnownBugOfSecurity.ACityFileWhoseRelayKeyWasSwappedIsRefused` |

We looked again for a mend of J21 or J22 within today's messages, on paper, and built none.

| idea | why not |
| --- | --- |
| Count an offer only if its video is heard too. | That passes the test and stops nobody, since whoever replays an offer can send a header. |
| Ignore offers that were signed far away. | A recording made on the spot defeats it, and a wrong fix of our own would hide real neighbours. |
| Yield only to streams whose offers name ours. | A name is one bit of 64, so a recording of a full channel names us one time in nine. It also does nothing for a stream that waits. |
| Join each holder, since only a live one can answer. | A join is lent credit and sought at the relays, which that stream pays for. |
| Bound forged marks more tightly. | They are already held to the signed period and load. Within those, a forged mark has the same bytes as a true one. |

The fourth would mend J21 with one new flag, for a join that wants only an answer. Holders of 0.4.0 must not be sent it, so recordings of their offers would work until none is left in the fleet.

J27 has since been [measured](bugs/J27-memory-under-a-flood.md).
