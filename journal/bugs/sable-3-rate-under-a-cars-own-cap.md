# A fleet's rate under a car's own cap stranded the cars

**Found by** a model that tested from outside. It is sable-3.

**How it showed.** With a cap of 2% in the sender's config and 0.4 Mbps from the fleet, the cars fetched no more settings, and a revoked viewer stayed.

**Cause.** `apply` takes a cap that the settings do not give to be 8%, and the car took any rate from 0.4 Mbps.

**Fix.** A car passes over a rate at which the highest cap that it may use could not pay for questions. Raising its cap instead would spend more than its owner allowed. Like `apply`, the rule assumes the usual floor and IPv4.

**Test.** `FleetRate.IsPassedOverIfTheCarsCapCouldNotPayForQuestions`. The tester's case, which failed before, now holds with its control.

**Cost.** Such a car streams at its config's rate.
