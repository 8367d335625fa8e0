# A clock that had just been put right gave way to its peer's wrong one

**Found by** a model that tested from outside, as spoke-3. Release 0.4.0 does not have it.

**How it showed.** Two cars started with the same wrong date. One was put right, and the viewer asked to watch 0.5 s later. The car with the right clock had 134 to 281 bytes billed
three days ahead, or three days back, in 3 of 3 runs. Totals were right.

**Cause.** Our change for [search-4](search-4-step-during-a-join.md) took a peer's reading that agreed with what our clock had been up to 1 s before. It could not tell a reading
that left before the step from one that left after it, nor a step that mends from one that breaks. We had noted that cost, and wrongly thought it the smaller.

**Fix.** That change is undone. Such a car's bytes are undated until a relay answers, as with any single wrong clock. The tester's case now holds on the real programs.

**Cost.** search-4 is open again. It is the lesser bug: it needs a step within the flight of one handshake, and its bytes are marked as undated and go into the next bill.
This one had a window of 1 s and gave a wrong day, and bytes that are dated ahead are in no bill until then.

**What lost.** We weighed two other rules, and built neither.

- The old clock could count only if our join left before the step. That serves a viewer, but a sender does not know when the join that it reads was made.
- A shorter window makes both bugs rarer and ends neither, since a join that is lost is sent again with its first reading.

**Test.** `Calendar.AClockThatWasJustPutRightDoesNotGoByAPeerThatIsStillWrong` failed before.
