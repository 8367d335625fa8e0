# `renew FILE` shortened a credential

**Found by** a model that tested from outside. It is quartz-5.

**How it showed.** A key file for 900 days ended after 90, and `expiring` did not list its car.

**Cause.** The default of 90 days was taken as asked for, and the list kept the first date.

**Fix.** Only `--days` shortens a file, and the list then notes the earlier date.

**Test.** `KeyCommands.RenewingAKeyFileNeverShortensItUnasked` and `KeyCommands.AKeyFileThatIsShortenedOnPurposeIsListedWithItsNewDate`.

**Cost.** None. A car that a relay has seen with the longer credential is still listed by that one.
