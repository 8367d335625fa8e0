# A relay used a voided key while it had its earlier key file

**Found by** a model that tested from outside, as seal-1.

**How it showed.** After `rotate relay --finish`, a relay that got only the city file, refused the reload, or was restarted with the key file from the
overlap still opened sessions under the old key.

**Cause.** The fix of [keys-3](keys-3-finished-relay-key.md) went by the key file alone.

**Fix.** The signed record that ends the rotation ends the old key too, at a start, at a reload, and at a reload that is refused.

**Cost.** None.

**Test.** `Procedures.TheRecordThatEndsARotationEndsTheOldKeyOfAnEarlierKeyFile`, seen to fail without the fix.
