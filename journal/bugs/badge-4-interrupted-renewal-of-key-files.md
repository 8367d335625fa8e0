# An interrupted `renew .` changed some key files and not the list

**Found by** a model that tested from outside, as badge-4.

**How it showed.** After Ctrl-C, 54 of 5,004 key files outlasted their lines in the list. A car with such a file was offered no renewal in a later rotation, which then voided it.

**Cause.** Key files were written in place, and the list last.

**Fix.** Key files in the fleet's folder are drafts of the same change as the list. Those elsewhere are written after it, which is harmless, since relays offer a car
whatever the list has beyond its own credential.

**Wrong guess.** We first counted a draft that could not be synced as one failed file. The test then found it in place, beside a list without it. A failed draft now ends the command.

**Cost.** A disk that is full fails the whole command, where it failed each file.

**Not tried.** The tester read that a fleet's folder which is restored from an older backup leaves the list behind its cars in the same way. One `renew` with as many days mends that.

**Test.** `Procedures.AnInterruptedRenewalOfKeyFilesChangesThemAllWithTheListOrNone` and `Procedures.AKeyFileElsewhereNeverOutlastsTheList` failed before.
