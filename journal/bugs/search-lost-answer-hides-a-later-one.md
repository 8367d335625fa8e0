# A lost answer hides a later one from the bill

**Found by** the fault search, in seed 93000010771, and traced by a model that worked on repairs. It is open.

**How it showed.** The ledger was 73 bytes short of 9,969, where 0.5% is allowed. No car had lost its disk.

**Cause.** A relay's answer to a thin stream's attach was lost at 2.6 s, and billed by the relay's count. Its answer to the same car at 11.37 s arrived, and the relay was killed before it had saved that count.
The car's count of 73 bytes received and the relay's of 73 sent then pass for one datagram. Kills from 11.38 to 11.45 s show it, with or without the disk, and those from 11.5 s on do not.

**Fix.** None was tried. The relay could save the answer's bytes with the attach's, before it answers, but an answer that then never left would be billed. The car could instead say which answer it has counted.

**Test.** `KnownBugOfBills.AnAnswerIsBilledThoughAnEarlierOneWasLostAndItsRelayDiesAtOnce` is expected to fail.
