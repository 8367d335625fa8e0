# A key command replaced a link, and left the file behind it as it was

**Found by** a model that tested from outside, as a lead, here called seal-11.

**How it showed.** If `city.toml` or `credentials.csv` in the fleet's folder was a link to the place where a relay reads it, `revoke` succeeded and
that relay never saw the revocation.

**Cause.** New files are renamed into place.

**Fix.** The key commands write the file behind a link. The change stays whole: an interrupted one is finished by the next command.

**What lost, and wrong guesses.** We first did this in `write_file_atomically`, for every file. But root writes in folders that the service's user
owns, where a link would let that user choose what root overwrites.

**Cost.** None.

**Test.** `Procedures.AFileThatIsALinkIsChangedWhereItLies`, seen to fail without the fix.
