# Both checkers allowed 202 ms before a blank

**Found by** a model that read the checker and the journal against the promises, as J52.

**How it showed.** A display could keep a frame for 202 ms.

**Cause.** An allowance that the promises do not give. See [J49](J49-checker-allowances.md) for the method.

**Fix.** It has 200 ms. Only a process that was halted has 2 ms more, from its waking.

**Test.** `FramesRule.AFrozenPictureMustBlankOnTime` and `test_blanked_a_millisecond_late`.
