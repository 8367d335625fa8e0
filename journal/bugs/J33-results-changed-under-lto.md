# Link-time and profile-guided optimisation changed results

**Found by** [the work on the simulator's speed](../simulator.md). It is J33. The question was whether the code that draws ballots has undefined behaviour.

**How it showed.** We built 155d47a2 with GCC 12.2 and `-O2 -flto`, trained it on 30 seeds of the search, and built it again with `-fprofile-use`. All three runs of a
scenario that closes days then had other records than the training build's.

**Cause.** It is the compiler. `close_days` takes an `Entropy&`, and has two callers: the command gives it a `SystemEntropy`, and the simulator a `SeededEntropy`. The one
copy of that function calls `SystemEntropy::next` directly, with no test of the type. A debugger stopped there shows the simulator's object alive, with
`SeededEntropy`'s table of virtual functions. So the seeded generator never advanced. With `-fno-ipa-cp` added, all three runs have the right records again.

**Fix.** There is nothing to mend in the source, and the shipped build uses neither flag. Whoever turns them on with this compiler needs `-fno-ipa-cp`.

**Test.** None, since it takes two more builds of the whole program.
