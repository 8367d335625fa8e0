# The sweep of a large city took a slow stream's repairs

**Found by** a model that tested from outside. It is juniper-2, and came with the sweep.

**How it showed.** After a change in a city of 30 sites, a convoy with 0.6 Mbps missed 37 easy chances in a row, also through a failover.

**Cause.** Each car asked about another place every second, and fetched its sites, whenever the budget had more than a failover's bytes. Repairs need more than that to be left.

**Fix.** A car asks about the next place only once its video has earned what the last one cost, at a 32nd of the cap. The sites around the car count as the first place.

**Test.** `SiteSweep.TakesLittleOfASlowStreamsCap`. The tester's script holds, with 8 chances missed in a row, as in its control.

**Cost.** At 0.6 Mbps a car learns of about one far site in 2 s.
