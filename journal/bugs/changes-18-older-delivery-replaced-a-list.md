# An older delivery replaced a relay's newer list

**Found by** a model that tested from outside. It is changes-18.

**How it showed.** Cars took no renewal, though every relay's file had it.

**Cause.** A start merged the two lists, and a delivery did not.

**Fix.** Both use the same functions.

**Test.** `Lists.ADeliveryLeavesARelayTheNewerLinesOfItsFile`.

**Cost.** None.
