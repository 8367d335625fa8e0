# A survivor's later start with a slow clock moved a loss back

**Found by** a model that tested from outside, as slate-5, from another's reading of the code.

**How it showed.** A loss had been dated rightly by its one survivor, against slow clocks at the others. Three days later that relay ran for 15 s with a slow clock, and the bills of 4 to 8 of 12 cars became sure and low.

**Cause.** Any reading between the majority's date and the survivor's was taken for a fast clock that had been set right.

**Fix.** A survivor's time is lowered only while most homes' clocks have not reached it. The tester's script holds, and so does that of flint-5.

**Wrong guess.** Our first test put the slow reading on the day before the loss, and passed without the fix. It needed the tester's days.

**Cost.** A fast clock that is set right only after its date has passed leaves the days up to that date in doubt.

**Test.** `LossDates.NorDoesOneThatSlipsBackOnceTheOthersAreRight` failed before.
