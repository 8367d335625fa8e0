# A bill was short when one end forgot and the other had no keys

**Found by** [the last fault search of 0.4.0](search-0.4.0.md), and shown on real processes by a model that tested from outside. It is K5.

**How it showed.** A relay restarted in a burst, the sender then lost its disk, and 14 to 20 kB of delivered uplinks were never billed.

**Cause.** Neither end counts what it cannot authenticate, since anyone could otherwise raise a bill.

**Fix.** An attach needs no session, so it now carries the car's count of that leg, which the relay saves. That case is now exact. A receiver keeps up
to 32 downlinks that it cannot open while a try of its own is unanswered, and counts them once the greeting comes.

**What lost, and wrong guesses.** Keeping such downlinks whenever any probe was unanswered let a flood grow a car's memory, which an existing test
caught.

**Cost.** Up to four bytes on an attach.

**Test.** `Billing.AnAttachTellsARestartedRelayOfTheUplinksThatItHadNoKeysFor` and `Billing.ACarCountsTheDownlinksThatCameBeforeItsGreeting`.

**What is left.** Each of these also needs the end that could count to lose its disk or its last second. A downlink to a car's earlier run, and an
uplink to a relay's earlier run with no attach after it, were sealed with keys that died with a process, so no count of them can survive. A receiver's
tries without a seat are the same. An undated attach is different: the relay could count it, but the car may still give it a day, and it would then be
billed twice. Seed 7101165 is 399 bytes short, as on 0.4.0, and we suppose for that reason. `KnownBug.OnlyItsCarCountsAnAttachWithoutADate` shows it.
