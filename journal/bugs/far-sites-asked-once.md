# A car asked about far sites only once in a run

**Found by** a model that tested from outside, as a lead beside changes-9 and changes-16.

**How it showed.** It was seen in the code. A car that had been round missed a later rotation of far relays. It also never fetched them under a new fleet key, and so dropped them when the old one was retired.

**Cause.** `SiteSweep` never forgot a site.

**Fix.** It begins again after 10 minutes, and whenever the fleet's keys change.

**Test.** `SiteSweep.BeginsAnewAfterARestAndWhenTheFleetsKeysChange`.

**Cost.** In a city of over 12 sites, the questions of one round every 10 minutes or so.

**What is left.** A car that hears of the retirement before it has fetched a site again drops that site. It cannot keep it: a thief of the old key could have signed the same slip, for a relay of their own, and the
retirement must void that. `KnownBugOfNews.ACarKeepsTheRelaysKeysThatItHasLearntWhenAFleetKeyIsRetired` is back as it was.
