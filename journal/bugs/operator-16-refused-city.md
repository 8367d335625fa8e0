# `init` and `site retire` wrote a city that relays refuse

**Found by** a model that tested from outside, as operator-16.

**How it showed.** With too few failure domains both exited 0, and then no relay started or reloaded.

**Cause.** Only relays judged the layout.

**Fix.** `FleetFolder::save` judges a change of sites with the relays' own `change_membership`, and writes nothing if that refuses.

**Cost.** None.

**Test.** `Procedures.NoCommandWritesACityThatRelaysRefuse`, which fails with the program of 0.4.0.
