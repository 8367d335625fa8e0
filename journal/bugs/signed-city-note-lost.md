# A member that lost its data folder took an unsigned city file again

**Found by** a model that read the code. It is what was left of suspects-6.

**How it showed.** It was seen in the code. It needs a key file from before the fleet signed its city.

**Cause.** The only note of the signed file was in that folder.

**Fix.** A second note goes beside the key file, if the member may write there. Without either, its files are those of an honest member of a fleet that has never signed, so only the line in the key file can tell. Having `renew FILE` add that line was tried, and undone: it stops a car that is given its key file and no new city file.

**Test.** `SignedCity.AMemberThatHasUsedASignedFileTakesNoUnsignedOne`, which now deletes the data folder.

**Cost.** One more small file. A member whose config folder is read-only gains nothing.
