# A bill that overlapped a close let a disaster put that day in doubt

**Found by** a model that tested from outside. It is ferret-1, and ferret-5 is its kin.

**How it showed.** An office's backup ended while the timer closed a day. After the loss of every disk, the office's `doubt` made that day a lower bound for good.

**Cause.** The office saw the day open, the closer read the stamps, and the office then raised its own. So neither had seen the other.

**Fix.** A closer writes its ballot before it reads the stamps. So a machine now reads the ballots again after it has raised a stamp, and trusts their statements if that stamp is still there.
[A later fix](plover-1-paused-close-across-a-loss.md) also demands that the closer found no new start. A close that is begun again has another ballot, and is judged by what it finds.

**Test.** `Stamps.ABillAtAnyStepOfACloseLeavesItsDaySure` failed at 7 of its 12 steps. `ACloseThatIsBegunAgainAfterARollbackIsDoubtedThoughABillMetItsFirstTry` guards the other side.

**Cost.** Each bill reads every shard's ballots once more.

**What is left.** A lone relay writes no starts, so no ballot is trusted there, and this bug stays in a city of one site. `KnownBugOfLoneRelays.ABillThatOverlapsACloseLeavesItsDaySure` shows it.
A closer now notices that relay's restart by itself, so the exception may no longer be needed. It stays, since removing it could only make more bills sure, and no tester has tried that.
