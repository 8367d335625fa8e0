# Cars that could not ask kept revoked peers

**Found by** a model that tested from outside. These are alder-1, alder-2 and alder-4.

**How it showed.** A thin stream's sender without service kept a revoked viewer. Viewers of a slow stream at a relay that was cut off kept a revoked sender, and so did a viewer without service.

**Cause.** A thin stream's viewers did not ask for their sender. A question beside the path had to leave more credit than a slow stream lends. Viewers exchanged records only with senders.

**Fix.** They ask for it. A question that has been due for 2 s leaves a smaller reserve. A car that hears a viewer of a revoked sender begins an exchange with it.

**Test.** `NewsAtRate.TheViewersOfASenderWithoutServiceAskForIt`, `News.TheViewersOfASlowStreamWithAnEncodersFloorAskASecondRelay` and `NewsAtRate.AViewerWithoutServiceHearsOfItsSendersRevocationFromAnother`.

**Cost.** A thin stream's questions name up to two more cars. A slow stream's viewer has less credit for a search just after it has asked.
