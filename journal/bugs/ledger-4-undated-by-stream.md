# `--by stream` doubled undated bytes

**Found by** a model that tested from outside, as ledger-4.

**How it showed.** 363,564 bytes for 181,782, once 1970-01-01 was closed.

**Cause.** Entries behind an adjustment were taken for the day's own legs.

**Fix.** They are left out on days that are not plausible.

**Test.** `Late.UndatedBytesAreBilledOnceByStreamWhenTheirOwnDayIsClosed`.
