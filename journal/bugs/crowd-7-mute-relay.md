# A relay that nobody heard said that it was ready

**Found by** a model that tested from outside, as crowd-7.

**How it showed.** It showed 4/4 peers while it saved nothing.

**Cause.** Peers go on naming a life for ever.

**Fix.** A hello says whether its sender has heard the receiver lately.

**Test.** `Replica.OneThatNobodyHearsReachesNobody`.
