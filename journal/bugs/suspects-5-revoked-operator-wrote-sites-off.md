# A revoked operator wrote sites off at a relay that was cut off

**Found by** a model that tested from outside. It is suspects-5.

**How it showed.** Every bill was in doubt afterwards.

**Cause.** The relay went by its own files once its peers had been silent for 0.5 s.

**Fix.** Before each write-off it asks its peers, and then judges the key again. If none answers, it needs an `apply` in the last 10 minutes, or the original city file. Waiting for a peer alone lost, since `recover` is also for a city whose other relays are gone for good.

**Test.** `test_one_that_no_peer_answers_writes_sites_off_only_after_an_apply`.

**Cost.** A lone survivor needs `apply` before `recover`, and so does a fleet whose relays cannot reach each other's query ports. Two relays that both missed the revocation still satisfy each other.
