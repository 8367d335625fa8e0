# On a thin uplink, hopeless repairs never stopped

**Found by** a model that tested from outside. It is core-6.

**How it showed.** At 160 kbps, 118 of 118 damaged frames were repaired and none in time, for 155 kB.

**Cause.** A quick small answer counted as proof that a repair could be in time, and one came every 680 ms.

**Fix.** Repairs stop after five frames and 700 ms in which nothing of their size was in time. A sounding that is padded to a packet's size then goes every
1,360 ms while the receiver asks, and they resume when one is in time.

**What lost, and wrong guesses.** The status that names a cell which drops large datagrams needed twelve repairs, and so never came. `test_troubles` caught
that, and the granter now says so itself.

**Cost.** 2.3 kB for each padded sounding, which is 1.7 kB a second while repairs are stopped, and a few more for other relays.

**Test.** `Recovery.RepairsStopWhileOnlySmallMessagesAreInTimeAndThenResume`.
