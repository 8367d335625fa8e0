# Three viewers of a slow stream waited for a healed relay

**Found by** a model that tested from outside. It is rudder-4, and is partly fixed.

**How it showed.** At 1 Mbps, five relays lost every repair for 14 s, and then one healed. The first rescues came after 8 s, or over 14.

**Cause.** The cap lets a stream spend ten seconds' income at once. Each viewer sounded each relay as soon as money was spare, so 40 kB went in 2 s, mostly at the relay in use. For the next 8 s not even the rounds could be paid,
and the viewers' searches took what came in.

**Fix.** All that has a packet's size and goes through a relay that fails repairs is paid at a steady pace, from 55% of the income. Relays take turns, and a turn is one viewer's sounding. If that gets through, the others sound
the relay at once. Small tries at such relays have about a fifth of the income, and need no idle money.

**What lost.** With one pace for the whole stream, the relay in use took nearly every turn, because the others still waited for a try. At 0.7 Mbps the wait was then over 8 s. So each relay has only its own turn.
At first dead relays had turns too, which a model that tested from outside found. Only those with an echo count now (`Resuming.DeadRelaysKeepNoTurnsFromTheOneThatHeals`).

**What is left, and why.** A sounding costs 2.4 kB, so testing five relays every 2 s takes all that 0.6 Mbps earns, and nine take 1.1 Mbps. Below about twice that, no pace can keep both the cap and the 2 s.
Over nine outages of 6 to 18 s, all three viewers had a rescue after 1.2 to 5.4 s at 1 Mbps, and after 1.2 to 6.3 s at 0.7.

**Test.** `ThreeViewers.OfASlowStreamShareTheSearchForTheOneRelayThatHeals`. `KnownBugOfSoundings` is expected to fail at 0.7 Mbps.

**Cost.** After two lost repairs, a slow stream risks the next one through that relay only at that pace.
