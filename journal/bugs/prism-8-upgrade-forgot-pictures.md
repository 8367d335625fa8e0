# An upgrade or another stride forgot a direct sensor's pictures

**Found by** a model that tested from outside. It is prism-8.

**How it showed.** NV12 pictures from before a restart were replayed, and 148 of 150 were shown as live.

**Cause.** The fix of inputs-14, in 8dbc2dcd, hashed the camera's own bytes, and padded rows in another way than plain ones. I had taken the loss of 0.6.0's hashes for a fair cost. No release had this.

**Fix.** Padding changes no hash, and a fitted picture is also looked up in the form that 0.6.0 stored.

**Test.** `Evidence.PaddingChangesNoHash` and `Evidence.StoredSketchesOfFittedPicturesStillShowAReplay`, which failed before the fix. Both forms of the finder's case hold.

**Cost.** A fitted picture is hashed twice.
