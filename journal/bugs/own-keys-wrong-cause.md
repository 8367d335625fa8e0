# A revoked car that had made its own keys was told to have them signed

**Found by** a model, while it wrote a test that follows the manual's key procedures.

**How it showed.** The car refused to start, rightly, but said that its keys had no credential yet. So did one whose credential a retired fleet key
had signed.

**Cause.** Such a car has its credential only in the list. A void one was not taken, and the message was chosen by the empty one in the key file.

**Fix.** The message is chosen by the listed credential for the same keys.

**What lost, and wrong guesses.** Nothing else was tried.

**Cost.** None.

**Test.** `test_key_procedures`, on real processes, seen to fail without the fix. It gives each member only the files that the manual names, with one
car parked throughout.
