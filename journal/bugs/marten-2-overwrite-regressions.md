# `--overwrite` retired a live site, and put void credentials back

**Found by** a model that tested from outside. These are marten-2 and marten-3. The fixes of sable-7 and suspects-17 caused them.

**How it showed.** A site whose number had been used again was delivered as retired. A backup that had finished a rotation lost its new credentials to the old key's longer ones, with exit 0.

**Cause.** A revoked site that stays in the file passed for the live one. The lists were merged by date alone.

**Fix.** Such a site counts as lacking. A credential is taken in only if it supersedes the folder's.

**Test.** `KeyCommands.ABackupLacksASiteWhoseNumberWasUsedAgain` and `KeyCommands.ALostFoldersLongerCredentialsDoNotReplaceANewKeys`.

**Cost.** In that order of steps, a car of 0.6.0 that holds the longer credential takes the new key's only once that outlasts it.
