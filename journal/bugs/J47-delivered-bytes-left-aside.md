# The checker left delivered bytes aside

**Found by** a model that read the checker and the journal against the promises, as J47.

**How it showed.** Any bytes whose counts were lost were set aside, and a disk that took 500 ms to sync counted as out of reach.

**Cause.** An allowance that the promises do not give. See [J49](J49-checker-allowances.md) for the method.

**Fix.** Delivered bytes are set aside only in a killed party's last second. A disk is in reach if it syncs within a second. A held entry no longer
excuses 100 bytes that its car never saw, and the check from outside no longer allows 100 bytes too many. Two of 1,000 seeds now break `incomplete`:
in each, a car went back to an older disk and its relay lost its own before another had a copy. No count is left to bill from, so we know of no fix,
and it is marked as expected to fail.

**What lost, and wrong guesses.** Setting aside no lost uplink of a rolled-back car failed 3 of 300 seeds. The promise excuses those only if the car
had no reach to a relay, which the checker does not yet work out, so that allowance stays.

**Test.** Three tests of `LostDownlink`, and `test_one_byte_down_that_was_never_sent`.
