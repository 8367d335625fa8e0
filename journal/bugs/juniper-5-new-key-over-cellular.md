# A change of key blanked a viewer that could not hear its sender

**Found by** a model that tested from outside. It is juniper-5, the rest of [rudder-3](rudder-1-3-new-key-in-notices.md).

**How it showed.** A viewer in its sender's shadow got every packet from a follower, and showed none of 195 frames after another viewer was revoked. The sender also bought it repairs that it could not open.

**Cause.** Only direct notices had the new key, though those over cellular are sealed in the same session.

**Fix.** They have it too, except the padded ones. A viewer that is blind or deaf is sent one as the key changes.

**Test.** `KeyChanges.AViewerThatHearsNoDirectNoticeGetsTheNewKeyOverCellular`. The tester's script holds on the real programs.

**Cost.** 16 bytes in each such notice for the rest of a viewing. A viewer of 0.6.0 must still hear its sender to join again.
