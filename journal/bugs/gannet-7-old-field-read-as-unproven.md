# A field of format 5 was read as `unproven`

**Found by** a model that tested from outside. It is gannet-7, which came with 0fa9d17a and was never released.

**How it showed.** A fleet had changed its sites under 0.5.0. After its upgrade, cars with a newer city file were not acknowledged, though it had never had a fault.

**Cause.** `unproven` took the room in which 0.5.0 stored its moved shards.

**Fix.** A record says whether that room has the new fields, and is otherwise read without them.

**Test.** `LostDisks.WhatFormat5KeptInTheRoomOfLaterFieldsIsLeftOut`.

**Cost.** None.
