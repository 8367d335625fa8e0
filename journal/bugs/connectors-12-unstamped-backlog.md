# A backlog without timestamps was shown as fresh

**Found by** a model that tested from outside, as connectors-12.

**How it showed.** After a pause, pictures 65 to 989 ms old were shown if taking a buffer lasted 1.2 ms.

**Cause.** A call of over 1 ms was taken for a wait for the sensor.

**Fix.** It now takes two calls in a row, each of a quarter to one and a half frame intervals.

**What lost, and wrong guesses.** Deleting the rule would withhold such a driver for good.

**Cost.** A driver that blocks and gives no timestamps loses a picture after each stall.

**Test.** `test_a_driver_whose_timestamps_stand_still`, whose mock is now slow.
