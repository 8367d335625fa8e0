# One key file that could not be written jammed the fleet's folder

**Found by** a model that tested from outside, as latch-2. [The mend of badge-4](badge-4-interrupted-renewal-of-key-files.md) had caused it.

**How it showed.** A key file was a link into a read-only mount. After `renew .`, every key command failed, `revoke` too.

**Cause.** The link was part of the folder's change, which was decided before the file behind it was touched, and which every later command must finish first.

**Fix.** A link counts as a file elsewhere, so it is written after the change, and only that file fails.

**Cost.** None.

**Test.** `Procedures.AKeyFileBehindALinkThatCannotBeWrittenHoldsUpNoOther` failed before.
