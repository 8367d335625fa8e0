# A recorded attach can add to a car's bill

**Found by** a model that read the journal and the manual for what they left open. It is J4.

**How it showed.** A relay that has restarted answers a recorded attach, and bills the answer: tens of bytes.

**Cause.** Only the relay can count an answer that is lost, so it bills one before the session is proved. Answers to one attach share a key and merge,
so this takes an attach that never arrived, or one with no date, whose answer goes under each new day.

**What is left.** It is not fixed. To bill only proved sessions would leave out about 900 bytes for each second of a dead downlink. A time in the
attach would let a wrong clock change a total.

No rule can be exact for an attach that never arrived. The relay sees the same if the network held it up and then lost the answer, which the carrier bills. An undated
attach that was answered before could be told apart, but only by keeping its name on disk until its credential expires, and answers must not wait for a disk. Filing
every answer to an undated attach as undated would merge the repeats, but then one wrong clock would move bytes of each stream. We built neither.

**Test.** `KnownBug.ARecordedAttachWithoutADateIsBilledAnAnswerOnEachDayOfItsReplay`.
