# A recorded attach added to a car's bill on each day of its replay

**Replaced in part** by [second-counts.md](../second-counts.md).

**Found by** a model that read the journal and the manual for what they left open. It is J4.

**How it showed.** A relay that had restarted answered a recorded attach without a date, and billed the answer, of 73 bytes, under each new day.

**Cause.** Only the relay can count an answer that is lost, so it bills one before the session is proved. Answers to a dated attach share a key and merge, but those to
an undated one go under the relay's day. The relay remembered what it had answered only in memory.

**Fix.** It keeps the names of the last 200,000 undated attaches in the file `answered`, and refuses them in later runs. No answer waits for the disk.

**Cost.** Up to 3 MB of disk. Attaches are undated only while two cars' clocks disagree.

**What lost, and wrong guesses.** To bill only proved sessions would leave out about 900 bytes for each second of a dead downlink. Filing these answers as undated
would merge them, but cars of 0.4.0 date their own count, which would then be billed as well.

**What is left.** An attach that never arrived, or whose name was lost with a disk or in a relay's last half second, is answered once more. No rule can be exact for
that: the relay sees the same if the network held the attach up and then lost the answer, which the carrier bills.
`KnownBug.ARecordedAttachThatNeverArrivedIsBilledOneAnswer` shows it.

**Test.** `UndatedAttach.IsNotAnsweredAgainByTheRelaysNextRun`, those of `AnsweredFile`, and `test_a_relay_that_has_restarted_refuses_a_recorded_attach_without_a_date`.
