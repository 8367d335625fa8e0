# Video crossed a modem whose subnet was the display's own

**Found by** a model that tested from outside, as lens-2. [The mend of wire-3](wire-3-fence-remembered-too-much.md) brought it.

**How it showed.** A display's Ethernet and the modem's had the same /24, and the modem answered for others. When the Ethernet went down, 1.1 MB
crossed cellular in 8 s.

**Cause.** Only a wider route counted as one that had taken over.

**Fix.** One that is as wide does so too.

**What lost, and wrong guesses.** Nothing else was tried.

**Cost.** A display on the router's Ethernet is refused until a restart if another link with the same subnet has once stood in for it.

**Test.** `test_nor_is_it_if_that_subnet_is_as_narrow` in `tests/programs/test_fence.py`, seen to fail without the fix. The tester's script holds.
