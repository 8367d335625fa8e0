# A standby spoilt the measured pace of a count

**Found by** a model that tested from outside. It is prism-5.

**How it showed.** After a standby of 25 s, a gap of 0.6 s made a healthy camera seem frozen.

**Cause.** The new rule for counts, in 8dbc2dcd, averaged the pace over all time. No release had this.

**Fix.** The measure fades in 3 s.

**Test.** `SensorCounter.AStandbyOrASlowNightDoesNotSpoilItsPace`, which failed before the fix. The finder's case holds.
