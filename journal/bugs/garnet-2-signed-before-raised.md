# An edit that was signed before its version was raised made the only folder an older one

**Found by** a model that tested from outside. It is garnet-2, and came with [the fix of marten-5](marten-5-older-folder-unseen.md).

**How it showed.** A folder of 0.6.0 was edited by hand and signed, and its version was raised afterwards. Every `apply` then exited 2.

**Cause.** Its history began at the relays' version with the edited sites, just as a backup's does.

**Fix.** An edited file still has the signature of the file that it was made from. A history that begins with such an edit keeps a digest of that signature, and a relay whose city has the same one is followed.
My first guess was that the two folders could not be told apart.

**Test.** `KeyCommands.AFileWithoutAHistoryMayBeEditedAndSignedBeforeItsVersionIsRaised`.

**Cost.** A city file that was never signed has no such trace, so that folder still needs `--overwrite` once.
