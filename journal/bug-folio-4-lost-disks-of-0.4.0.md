# A loss of disks that ran 0.4.0 is still dated by slow clocks

**Found by** a model that tested from outside, as folio-4, in the last mend of desk-9. It is open.

**How it shows.** One of three relays is upgraded, and is cut off before midnight. The two of 0.4.0 acknowledge a drive, lose their disks, and return with clocks that are over a day slow.
The new day's bill is then a sure zero.

**Cause.** A survivor dates a loss by each home's last clock reading and the time that has passed since. A hello of 0.4.0 has no reading.

**Not tried.** The survivor could take its own clock at that hello in place of the reading. One fast clock would then decide the date, which no single clock may do elsewhere.

**Test.** It shares desk-9's, `KnownBug.ALossIsDatedBySlowClocksIfTheLostDisksWereLastHeardOnAnEarlierDay`, in which a restart takes the readings away. No test has relays of 0.4.0 in it.
