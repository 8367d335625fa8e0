# Held attaches that came out of order broke the cap

**Trigger.** Seed 991001818 of the fault search holds a thin stream's uplink for 21.6 s, and then delivers it all within 20 ms. One window was billed 8.5%.

**Cause.** The relays answered nearly all of the 284 held attaches, which is 20,659 bytes. A car cannot tell a held attach from a lost one, so it keeps room for only a
quarter of a window of answers, and counts on the relay to shed a burst. The relay counted attaches *in a row* that came too fast. But one that had been overtaken
was always answered, and began the count again.

**Wrong guess.** We took it for a regression of [two relays](../two-relays.md). The rule dates from d00965ca, and our test released its attaches in order.

**Fix.** The relay keeps a leaky bucket for each sender. Every answer fills it by one, and only a newer attach drains it, by the time since the last over the least
time that the car needed between them. The seed's worst window is now 5.5%. `ReleasedUplinks` releases them in both orders and at several paces.

**Not chosen.** A car that never wrote an answer off would need no help from the relay, but after some 60 lost answers it could never attach again. Repeating the same
attach has the same fault, since a relay answers each only once.

**What remains.** Relays of 0.5.0 have the old rule. The bucket lasts only as long as a session, which is 2 s if it is never used, so a network that released attaches
newest first over many seconds would get four answers from each relay every 2 s.
