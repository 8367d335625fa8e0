# A slow car with late fixes never withheld a frozen camera

**Found by** a model that tested from outside. It is maple-13.

**How it showed.** At 11 km/h, with fixes that were 400 ms old, a frozen road was shown as unverified for 42 m.

**Cause.** Each fix was discounted by the braking that could have followed it, however many said that the car moved.

**Fix.** Two moving fixes in a row show that it moves.

**Test.** `FreezeJudge.TwoFixesShowThatASlowCarMovesHoweverLateTheyCome`, which failed before the fix. The finder's case holds.

**Cost.** Such a car also withholds healthy pictures that give no evidence.
