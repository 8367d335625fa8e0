# A program that changed its working folder lost its entries and its record

**Found by** a model that tested from outside. It is cabin-4.

**How it showed.** 0 of 2 entries survived the restart.

**Cause.** A config's paths stayed relative.

**Fix.** Every path is made absolute as the file is read, for relays too.

**Cost.** Messages name such files by their whole paths.

**Test.** `CInterface.KeepsItsFilesWhenTheProgramChangesItsWorkingFolder`.
