# One answer amid a search kept a car's counts from a deposit

**Found by** the fault search, in seed 79000000326.

**How it showed.** The settled ledger was 416 bytes short: two attaches that a sender had sent to dead relays over a second before it lost its disk.

**Cause.** A car deposits once its uplinks have had no answer for 850 ms, and any downlink began that time anew. After 720 ms a third relay answered an attach, and was cut off before the report came. It had counted nothing of the other two.

**Fix.** An attach tells of no other leg, as a try does. So its time runs on until its own relay answers, or a report is acknowledged.

**Wrong guess.** At first the time ran on whenever two other relays had been silent. But a sound sender uses three relays, and many of its uplinks ask for no answer. Cars on a crowded channel then
deposited while all was well, and `Simulate.CellularStillRescuesFramesWhenStreamsThatShareAChannelResend` failed.

**Test.** `SearchedBills.HaveTheTriesOfASearchThatOneAnswerInterrupted`, and `LostUplinks.OfASearchAreBilledThoughOneAnswerInterruptsIt`, whose scene was 446 bytes short before.

**Cost.** A deposit or two on the radio while a relay that the car seeks is dead.
