# A sender that was revoked before its stream began was shown without end

**Found by** a model that tested from outside, as keys-1.

**How it showed.** Two viewers with full service showed every frame of a revoked car for 180 s, and sent no cellular datagram at all.

**Cause.** Records ride on the repair path, and only the sender opens that. A revoked sender cannot, so its viewers never spoke to a relay.

**Fix.** `RelayInquiry`: a viewer that gets video, and has had no word from a relay for 2.5 s, attaches by itself as a sender would. The answer says
whether records or a renewal wait, and the viewer fetches them in that session. It asks again every 5 s, and tries the next relay after 2 s without an
answer. It pays from its credit. If the sender's repairs are off, nobody else spends anything, so each viewer pays from a sixth of the cap on the
video that it has received. Relays of 0.4.0 answer this too, but offer no renewal that way.

**What lost, and wrong guesses.** The relay could answer a viewer's tries in a stream whose sender it has refused. But those tries are
unauthenticated, so their answers could not be billed, and a thief would only have to set `repair = false`. Asking before 2 s have passed would take
credit from a failover. Spending beyond the credit that was lent would break the cap when a sender at the least rate is searching at full pace.

**Cost.** About 290 bytes for each viewer every 5 s, only while its stream has no path. A stream whose sender has `repair = false` used to cost its
viewers nothing.

On 1,200 seeds of the fault search from 7100001, six failed before the change and seven after it. The new one, 7100867, dates held uplinks wrongly, as
four did before. Seed 7101146, which already failed so, now also has a late failover of a blind receiver at the least rate. A blind receiver makes no inquiry,
so we took that for another draw of the links, and did not trace it.

**Left open.** Promise 5 says that a thin stream spends nothing, so its viewers still ask nobody. A sender with altered software can claim to be thin,
or lend no credit. `KnownBugOfViewers.ARevokedSenderOfAThinStreamIsDropped` shows the first.

No fix keeps the promises. A viewer can learn of a record only from a car in range that has it, which it already does, or over cellular. Every cellular datagram must name a
stream that pays, and the only one that it has must spend nothing. It may not withhold the video either, since direct video must go on without any relay. So a thief needs
only a low `bitrate_mbps`, and distrusting an altered sender's word about its rate or its credit would keep no thief out. Letting a thin stream spend 60 bytes a second for
each viewer would end the bug, and needs promise 5 to change.

**Test.** The `ViewersOf` tests in `tests/security/revoked_sender_test.cpp`, for five kinds of stream, each under the meter's check of the cap. They
were seen to fail without the fix.

**Since then.** [The cars of a thin stream ask too](../thin-streams-ask.md).
