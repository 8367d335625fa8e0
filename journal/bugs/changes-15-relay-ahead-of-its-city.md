# A relay could not start while its own city file was behind its keys

**Found by** a model that tested from outside. These are changes-15, changes-20a and quartz-11.

**How it showed.** A rotated relay that had lost its data folder exited with 2. So did one that had heard of a finished rotation before its renewal came. A site that was added again refused both its key file and the city.

**Cause.** The relay judged its files before any peer could bring it the rest.

**Fix.** A key file may be ahead of the city. The relay runs, is not ready, and says why. At a reload it goes on answering to the key that the city names. One whose key file has an unknown fleet key asks its peers first. Seed 3 of `test_drawn_procedures.py`, with 18 steps, showed that the first fix still refused a key file from between two rotations that the relay's city lacked.

**Test.** `test_a_rotated_relay_starts_without_its_data_folder`, and `KeyCommands.ARelayThatHasOnlyHeardOfAFinishedRotationStartsAgain`. Three cases of `test_apply.py` no longer copy the city file, and two of them had expected a refusal.

**Cost.** A relay that nobody delivers to is now not ready, where it used to exit.
