# A relay that had healed stayed unused for up to 21 s

**Found by** a model that tested from outside. It is paths-4.

**How it showed.** All relays lost large datagrams for some seconds, and then one healed that was not the sender's own. The first rescue came 9 to 21 s later, with the budget nearly idle.

**Cause.** The gap between a relay's padded soundings doubled up to 32 rounds, even while the viewer had no other relay.

**Fix.** A receiver is *pressing* if it has no relay, or asks for repairs that none brings, and budget lies idle (`SenderPath::is_pressing`). Its soundings then wait two rounds at most, the relay that has
waited longest goes first, and its tries are not rationed.

That alone left 2 of the test's 42 scenes at about 3 s. The sounding that proved the new relay was unknown to `JourneyHistory`, which went on refusing repairs. And the route fell back to the bad relay,
because the good one had brought no probe for 2 s. That sounding now counts for both.

**Test.** `Resuming.AnyRelayThatHealsIsUsedThoughAllHaveLongFailedRepairs`, in which 20 scenes failed without the fix.

**Cost.** By the sizes of the messages, about 2 kB a second for each relay in reach, while all of them fail repairs and the viewer asks. A stream that cannot pay that finds a healed relay later than 2 s.
