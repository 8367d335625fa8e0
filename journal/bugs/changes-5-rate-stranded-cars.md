# A rate that `apply` accepted stranded the cars

**Found by** a model that tested from outside. It is changes-5.

**How it showed.** At 0.16 Mbps the built-in encoder's streams kept ending, and the cars never fetched the next settings.

**Cause.** The check assumed one unbroken stream. A new stream has earned nothing, so the cap forbids its question.

**Fix.** `apply` refuses a rate under 0.4 Mbps, and a car that already holds one goes by its config.

**Test.** `Delivery.AFaultInTheSettingsIsNamed`.

**Cost.** The fleet cannot set a lower rate. A car's own config still can.
