# A close during a restore billed a day twice

**Found by** a model that tested from outside, as office-14.

**How it showed.** 16,915 bytes for 9,731.

**Cause.** A missing statement looked like an empty one.

**Fix.** See [operator-13](operator-13-missing-statement.md).

**Test.** The same.
