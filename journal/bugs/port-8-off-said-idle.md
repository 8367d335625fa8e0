# A car whose repairs were off said that it was idle

**Found by** a model that tested from outside. It is port-8.

**How it showed.** With `repair = false`, a car in a stream gave its `path` as `idle`.

**Cause.** Both ends of the path returned before they set their state.

**Fix.** They say `off`.

**Test.** `Recovery.CarsWhoseRepairsAreOffSaySo`.
