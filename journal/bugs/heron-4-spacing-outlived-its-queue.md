# After a slow downlink, repairs took about 4 s to resume

**Found by** a model that tested from outside. It is heron-4.

**How it showed.** A viewer's downlink fell to 0.4 Mbps for 1.5 s, while its repairs had two packets. The first rescue came about 4 s after the link had recovered.

**Cause.** The receiver had measured 25 ms between a repair's packets, so the sender refused the very repairs that would have measured it again. The figure only faded with time.

**Fix.** While a spacing refuses even four packets, and no repair has gone for a round, the sender sends padded soundings. A packet cannot add more than such a sounding takes beyond the quickest answer,
so that bounds the spacing. A quicker fading was not tried, since it would guess, and buy late repairs on a link that is still thin.

**Test.** `Resuming.RepairsOfSeveralPacketsFollowAQueueOnTheDownlink`, in which one scene took 2.4 s without the fix.

**Cost.** About 1.7 kB a second while a viewer asks in vain over such a link.
