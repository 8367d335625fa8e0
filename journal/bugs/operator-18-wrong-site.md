# A folder restored for another site was taken

**Found by** a model that tested from outside, as operator-18.

**How it showed.** Eight folders restored with `--site 0` gave a sure 8,344 bytes of 14,658.

**Cause.** The file did not say whose it was.

**Fix.** Its record names its site. Another site's relay refuses it, and so does `restore`.

**Test.** `Restoring.AFolderIsOnlyForTheSiteThatItWasRestoredFor`.
