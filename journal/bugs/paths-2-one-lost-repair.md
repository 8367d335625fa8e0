# After one lost repair and a quiet spell, every later repair seemed lost

**Found by** a model that tested from outside. It is paths-2.

**How it showed.** The carrier lost one repair, and the viewer needed no other for 8.5 s. Its sender then failed over at nearly every repair, over 50 times in 40 s, though all of them arrived.

**Cause.** Feedback gives 16 bits of the newest repaired frame. `Echoes` took grants off the front of its queue only while they were under 255 frames behind that. An older one stayed, and hid all behind it.
The same window also took lost repairs for delivered when the last delivered one was nearly 65,536 frames old.

**Fix.** The 16 bits say nothing until they name a grant. That gives the frame's whole number, and every grant up to it is over. The window is gone.

**Test.** `Resuming.OneLostRepairAndAQuietSpellMakeNoLaterRepairSeemLost` had 22 needless moves without the fix. `Echoes.TellLostRepairsFromOthersAfterAQuietSpellOfAnyLength` failed in both ways.

**Cost.** None.
