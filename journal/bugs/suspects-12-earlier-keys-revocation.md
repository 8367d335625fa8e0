# A revocation by the fleet's earlier key was obeyed, and never passed on

**Found by** a model that tested from outside. It is suspects-12.

**How it showed.** A relay that had been down served members whom its peers refused.

**Cause.** Relays believed such a record from a file, but not from each other.

**Fix.** A relay takes the revocations of any key in force from a peer that it has dialled, if that peer has all its changes of keys. What is pushed at it still needs the newest key, since a thief of the earlier one can pass for an operator.

**Test.** `Delivery.AVisitFetchesAnEarlierKeysRevocationUntilThatKeyIsRetired`.

**Cost.** Until a rotation is finished, a thief of the old key who also controls one relay can shut members out at all of them.
