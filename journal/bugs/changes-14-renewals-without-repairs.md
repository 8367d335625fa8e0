# `expiring` never saw the renewals of cars without repairs

**Found by** a model that tested from outside. It is changes-14.

**How it showed.** Cars with credentials for 120 days were listed with their old dates, so the wait in a rotation of the fleet's key did not end.

**Cause.** A car's standing travelled only in a report, and such cars send none.

**Fix.** A relay saves the date of a renewed credential with the counts of the attach that shows it. That costs the car nothing, and serves cars of 0.6.0 too.

**Test.** `News.TheLedgerLearnsOfARenewalInAStreamWithoutRepairs`. Its list now has the first credential too, as a real one does.

**Cost.** One or two more rows in what such an attach saves. `last_seen` and `version` still come only from reports.
