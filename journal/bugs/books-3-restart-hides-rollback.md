# A restart hid a rolled-back disk

**Found by** a model that tested from outside, as books-3.

**How it showed.** 44,529 bytes fell to a sure 42,711.

**Cause.** The stamp is for the whole disk, but only shards that a witness had named were given up.

**Fix.** A disk that was put back gives up all of its shards.

**Test.** `LostDisks.ADiskIsLostIfAnEarlierLifeWasSeenWithMore`.
