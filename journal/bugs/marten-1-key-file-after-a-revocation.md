# A revocation kept a relay from its new key file

**Found by** a model that tested from outside. It is marten-1.

**How it showed.** A revocation reached a relay between `rotate relay` and its SIGHUP. It refused the reload and then the city, and `apply` exited 1 however often it was run.

**Cause.** A reload demanded that the city file have every record in force. Those that had come alone made the relay's unchanged file look like an older copy, and the key file was refused with it.

**Fix.** A file that is the city in use, but for records that it lacks, need only have those that came with the relay's earlier files. A first version demanded none of it, and two tests in `test_reloads` caught that an older copy then passed without a word.

**Test.** `KeyCommands.ARelayTakesANewKeyFileAfterARevocationHasComeAlone`, which was an expected failure. Both forms of the tester's script hold.

**Cost.** None.
