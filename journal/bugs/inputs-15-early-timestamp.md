# One early timestamp ended a counted camera's video

**Found by** a model that tested from outside. It is inputs-15.

**How it showed.** After one capture time that was 12.5 ms before the last, no picture was shown, though the count rose by one each time.

**Cause.** The negative time made a step of one seem too far, and that was remembered as a whole wrap backward.

**Fix.** [The count's rule](../sensor-counts.md) was replaced. Its time never goes back, and a step of up to four pictures needs no time at all.

**Test.** `SensorCounterFaults.OneWrongTimestampOrCountCostsNoLaterPicture`, which failed before the fix. The finder's case and its control hold.

**Cost.** None is known.
