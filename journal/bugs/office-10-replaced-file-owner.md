# A key file that root renewed became root's

**Found by** a model that tested from outside, as office-10.

**How it showed.** After `sudo sidelink renew FILE`, the service's user could no longer read its key file.

**Cause.** A file is replaced by renaming a new one over it, and the new one belonged to whoever wrote it.

**Fix.** Every file that is replaced keeps its owner, its group and the group's rights.

**What lost, and wrong guesses.** The finder also saw that `renew FILE` can shorten a credential. That stays: the file gets the days that were asked
for, and the list keeps the longer one.

**Cost.** Two more system calls for each file.

**Test.** `Procedures.AKeyFileThatIsReplacedStaysReadableByItsService`, which fails with the program of 0.4.0.
