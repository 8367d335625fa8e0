# A cap that `apply` accepted stranded the cars

**Found by** a model that tested from outside. It is changes-6.

**How it showed.** With a cap of 1% on 1 Mbps, the cars asked nobody, and a revoked viewer stayed.

**Cause.** Only the car knows its source's rate and floor, and it took any cap.

**Fix.** A sender raises the fleet's cap to the least that pays for questions, but never above its own config's. Its status shows that cap. A refusal in `apply` lost, because the folder knows neither pinned rates nor outside encoders.

**Test.** `News.NoCapOfTheFleetsKeepsCarsFromAsking`.

**Cost.** Such a stream may spend more than the fleet's cap, on questions alone.
