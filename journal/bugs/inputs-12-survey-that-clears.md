# A survey whose counts clear was misread

**Found by** a model that tested from outside. It is inputs-12.

**How it showed.** At a true load of 0.29, the status ran from 0.01 to 1.43, and resends all but stopped.

**Cause.** Any two readings that happened to rise were subtracted, even if they differed by 1 ms.

**Fix.** Counts that cover 2.5 s or less are a recent share by themselves, whichever kind of driver gave them. Longer ones are subtracted. A span under 40 ms is no reading.

**Test.** `ChannelSurvey.CountsThatEachReadingClearsGiveTheirOwnShare`.

**Cost.** For 2.5 s after rising counts are reset, the share is the mean since then.
