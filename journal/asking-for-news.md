# Whom a car asks for revocations, and when

**Problem.** News rode on the repair path, at the one relay that carried repairs. Testers showed three ways in which a revoked car kept its picture for good: its modem was
unplugged (paths-1), that relay was revoked (changes-2), or it was cut off (suspects-4).

**Choice.** A car puts its question to every relay that is answering it. `NewsSchedule` counts the relays heard in the last 5 s, and has the car turn to another after 2 s if there
are none, 5 s if there is one, and 30 s if there are more. A sound stream already alternates between two relays, so it pays for one more question at its start, and for an attach and a question
every 30 s where a third relay is in reach. Each further relay adds a leg to the ledger. The cost in bytes was not measured.

**What lost.** None of these was built.

- A second `RelayInquiry` at the sender would replace the sessions of its path, which have the same names.
- Asking every relay in reach every 5 s would multiply a sound stream's upkeep.
- Asking further only once the fleet has records would miss a fleet's first revocation, and hide the cost from the simulator.

**Wrong guesses.** The first version fetched from both relays at once, and a test counted four renewals for three cars. A car now has one paid question under way at a time.
It also left a sender `searching` for a moment, because an attach that nothing follows lapses before the next question is due.
