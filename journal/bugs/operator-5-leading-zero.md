# A number with a leading zero was octal

**Found by** a model that tested from outside, as operator-5.

**How it showed.** `ledger --car 017` billed car 15, `keygen car 021` made keys for car 17, and `site retire 010` retired site 8. All exited 0.

**Cause.** CLI11 converts integers with base 0. Only the few options that we parsed ourselves were decimal.

**Fix.** `read_values_as_typed` visits every option of every subcommand once they are all defined, and reads each number as decimal before CLI11 sees
it. A new option is covered without a line of its own. The same pass refuses `0x10`, `nan`, and -1 for an unsigned option, which CLI11 turned into the
largest number.

**What lost, and wrong guesses.** A transform on each integer option would have to be remembered for the next one. Refusing leading zeros would be as
safe, but fleets paint padded numbers on their cars, and `enrol` and `sims.csv` already took them.

**Cost.** A script that gave a number in hexadecimal is refused.

**Test.** `TypedValues.ALeadingZeroChangesNothing` and `TypedValues.ANumberInAnotherFormIsRefusedByName`. Both fail with the program of 0.4.0.
