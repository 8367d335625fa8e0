# A killed sender's place is called taken

**Found by** a model, with the fault search, once [the checker's allowance](bug-J55-last-allowances.md) had gone.

**How it showed.** Seed 117 breaks `waited_though_channel_had_room`. Two senders share a channel that has one place. The one that has it is dead from 1.907 s to
4.388 s, and at 3.013 s the other still says that the channel is full.

**Cause.** A killed sender announces nothing, and `Neighbour::keeps_place` keeps a silent stream's place for 4 s, the length of the longest collision burst.

**Why it is open.** A burst can take every packet for 4 s. In that time, a waiting car hears the same from a live neighbour as from a dead one: nothing. Promise 5 wants it to start
in one case, and forbids that in the other, so no rule that goes by the radio can keep both halves. A limit of 1 s would mostly satisfy the checker, which convicts a start only beside
streams that the car heard. But a long burst would then overfill the channel, until a stream had had its 30 s and yielded. We prefer a wait of 4 s, and did not build that limit.
Relays could tell the two cases apart, but places must work without relays, and neighbours need not share one.

**Fix.** None. A seed that breaks a promise now also reports its stalls after healing, which the verdict used to hide.

**Test.** `KnownBug.ThePlaceOfAKilledSenderIsCalledTakenForSeconds` is the small case. `KnownBug.ThePlaceOfAKilledSenderIsCalledTakenInSeed117OfTheSearch` runs that seed, unchanged, in place of
the plain search. It fails if the seed passes, breaks this clause twice, breaks another, stalls or crashes.
