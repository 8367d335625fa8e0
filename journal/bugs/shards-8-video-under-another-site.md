# Video was filed under the wrong site

**Found by** a model that tested from outside. It is shards-8, suspects-23 and N25.

**How it showed.** `ledger --video --site 0` gave a `cap_used_share` of 1.4 for a drive that used 0.8.

**Cause.** A car filed video under the site of its last report, which is often its second relay's.

**Fix.** It is filed under the site that carries the stream's repair path, or last did. Before there is one, and after a handoff without one, that is the car's own site.

**Test.** `VideoSites.AreNeverTheSecondRelaysThoughCarsReportThere`.

**Cost.** None was measured.
