# A thin stream fetched every site before its renewal

**Found by** a model that tested from outside, with the script `a_thin_stream_fetches_slips_before_its_renewal.py`.

**How it showed.** After a fleet's first `apply` in a city of 12 sites, cars with 0.3 Mbps did not get their renewals within 30 s.

**Cause.** A relay gave every record before a renewal, slips too, and such a stream pays for one in about 10 s.

**Fix.** A renewal goes before slips, unless it is from a new fleet key. Those slips must come first, since the old key may be retired as soon as the car is seen renewed.

**Test.** `News.ARenewalDoesNotWaitForTheSitesOfACity`. The script now holds in 5 s.

**Cost.** Settings can come one question later.
