# Cars knew no new relay keys across town

**Found by** a model that tested from outside. It is changes-16.

**How it showed.** After all 25 relays were rotated, cars had no repair path at the far end of the city.

**Cause.** A relay tells a car of the 12 sites around it, and a car asked only about where it was.

**Fix.** `SiteSweep` has the car ask about every other place once in a run. No message has changed, so relays of 0.6.0 answer too.

**Test.** `News.CarsLearnOfChangedSitesAcrossTown`. It replaces an expected failure that asked about one place only.

**Cost.** In a city of over 12 sites that has ever changed, two questions for about every six sites, in each run and under the cap. A session fetches about 50 slips, so a large city takes several.
