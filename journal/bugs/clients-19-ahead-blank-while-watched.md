# The view ahead was lost while that car was also watched by its number

**Found by** a model that tested from outside. It is clients-19.

**How it showed.** The output showed a red VIEW LOST, and the status named no car.

**Cause.** A watch had one outlet.

**Fix.** A car may be watched both ways at once, in one place of its sender. A frame counts as shown if either output shows it.

**Cost.** The second output costs a key frame as it begins, and decodes on its own.

**Test.** `Watches.test_the_car_ahead_may_also_be_watched_by_its_number`.
